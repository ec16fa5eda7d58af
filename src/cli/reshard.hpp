// `tallycast reshard`: changing the number of shards of a stopped cluster.
#pragma once

#include <cstdint>
#include <filesystem>

#include "cli/rebuild.hpp"

namespace tallycast::cli {

struct ReshardOptions : RebuildOptions {
  std::uint16_t shards = 0;
};

/// Writes new folders beside the old ones, which it leaves as they are, and only then replaces the cluster file.
int reshard(const std::filesystem::path& cluster_file, const ReshardOptions& options);

}  // namespace tallycast::cli
