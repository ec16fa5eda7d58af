// Figures and tables for a terminal.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "detector/config/json.hpp"
#include "detector/reports/figures.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::cli {

using detector::scaled;

/// As "1,513,640".
std::string grouped(std::uint64_t value);

/// As "fresh, 3.1 ms old", from an answer with the fields of a Freshness.
std::string describe_freshness(const detector::Json& answer, const Cluster& cluster);

/// The figures that are not zero, from an object with "bits_per_s" and "packets_per_s".
std::string describe_rate(const detector::Json& rate);

/// Aligned columns. `alignments` has '<' or '>' for each.
std::string table(std::string_view alignments, const std::vector<std::vector<std::string>>& rows);

}  // namespace tallycast::cli
