// Figures and tables for a terminal.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "detector/service/json.hpp"

namespace tallycast::cli {

/// As "1.25 Mbit/s".
std::string scaled(double value, std::string_view unit);

/// As "1,513,640".
std::string grouped(std::uint64_t value);

/// As "fresh, 3.1 ms old", from an answer with the fields of a Freshness.
std::string describe_freshness(const service::Json& answer);

/// The figures that are not zero, from an object with "bits_per_s" and "packets_per_s".
std::string describe_rate(const service::Json& rate);

/// Aligned columns. `alignments` has '<' or '>' for each.
std::string table(std::string_view alignments, const std::vector<std::vector<std::string>>& rows);

}  // namespace tallycast::cli
