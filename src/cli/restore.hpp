// tallycast restore
#pragma once

#include <filesystem>

#include "cli/named_shards.hpp"

namespace tallycast::cli {

/// `from` is a file that `tallycast backup` wrote, or a folder with copies of the witnesses' folders.
/// If no shard is named, it restores those that have lost their folders, or all if none has.
int restore(const std::filesystem::path& cluster_file, const std::filesystem::path& from, const NamedShards& shards);

}  // namespace tallycast::cli
