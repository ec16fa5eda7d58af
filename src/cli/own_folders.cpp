#include "cli/own_folders.hpp"

#include <fmt/format.h>

#include <fstream>
#include <map>
#include <set>

#include "cli/output.hpp"
#include "protocol/exact/shards/shard_map.hpp"
#include "protocol/exact/witness/folder_reader.hpp"
#include "runtime/disk/folder.hpp"

namespace tallycast::cli {
namespace {

/// Nothing for a folder that is new, elsewhere or damaged, since a witness starts on all of those.
std::optional<Format> format_of(const std::filesystem::path& folder) {
  if (!std::ifstream(folder / "checkpoint") && errno == EACCES) {
    warn("Warning: this user may not read {}, so the variables are not compared with it.\n", folder.string());
  }
  return format_of_checkpoint(folder);
}

}  // namespace

void require_own_folders(const Cluster& cluster) {
  // Witnesses of several shards, on several hosts, may have one path.
  std::set<std::filesystem::path> fitting;
  std::map<std::filesystem::path, std::string> refusals;
  for (std::size_t id = 0; id < cluster.witnesses.size(); ++id) {
    const std::filesystem::path& folder = cluster.witnesses[id].data_dir;
    const Place place = place_of(cluster, Role::kWitness, id);
    try {
      if (const std::optional<Format> format = format_of(folder)) {
        require_fit(*format, view_of_shard(cluster, place.shards.front()), index_of(place.node));
        fitting.insert(folder);
      }
    } catch (const Error& error) {
      refusals.try_emplace(folder, fmt::format("witness {} would not start: {}", id, error.what()));
    }
  }
  for (const auto& [folder, refusal] : refusals) {
    if (!fitting.contains(folder)) {
      throw Error(refusal);
    }
  }
}

}  // namespace tallycast::cli
