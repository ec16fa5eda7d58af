// Showing the owners of exporters.
#pragma once

#include <string>

#include "detector/config/json.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::cli {

/// A table and an empty line, from some nodes' answers to /v1/status. Empty if none of them hears an exporter.
std::string render_exporters(const detector::Json& nodes, const Cluster& cluster);

}  // namespace tallycast::cli
