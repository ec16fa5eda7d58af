// The limits that a cluster file states.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "tallycast/rates.hpp"

namespace tallycast {

/// What the `[[limit]]` sections ask of the variable, and so what `tallycast aggregator` measures. Empty if none names
/// it. Throws Error with the file, line and cause.
std::optional<RateQuery> load_limits(const std::filesystem::path& cluster_file, std::string_view variable);

}  // namespace tallycast
