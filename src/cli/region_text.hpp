// Regions, as the commands print them.
#pragma once

#include <string>

#include "detector/config/json.hpp"

namespace tallycast::cli {

/// A line for each region in an answer of /v1/cluster. Empty if it has none.
std::string render_regions(const detector::Json& health);

/// Those by which the flood of an alert or an attack enters.
std::string describe_regions(const detector::Json& alert);

}  // namespace tallycast::cli
