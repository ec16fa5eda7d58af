// `tallycast reshard`: changing the number of shards of a stopped cluster.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tallycast::cli {

struct ReshardOptions {
  std::uint16_t shards = 0;
  /// Holds copies of the witnesses' folders, and gets the new ones. Empty: they are where the cluster file says.
  std::filesystem::path folders;
};

/// Writes new folders beside the old ones, which it leaves as they are, and only then replaces the cluster file.
int reshard(const std::filesystem::path& cluster_file, const ReshardOptions& options);

}  // namespace tallycast::cli
