// Showing and moving the owners of exporters.
#pragma once

#include <filesystem>
#include <string>

#include "detector/config/json.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::cli {

struct MoveOptions {
  /// The address of its agent, or one from which it sends.
  std::string exporter;
  /// An id or a name.
  std::string replica;
  bool force = false;
  bool separate = false;
};

/// Returns the exit status.
int move_exporter(const std::filesystem::path& cluster, const MoveOptions& options);

/// A table and an empty line, from some nodes' answers to /v1/status. Empty if none of them hears an exporter.
std::string render_exporters(const service::Json& nodes, const Cluster& cluster);

}  // namespace tallycast::cli
