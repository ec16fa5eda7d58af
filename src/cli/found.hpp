// The commands that begin a history without a backup.
#pragma once

#include <filesystem>

#include "cli/named_shards.hpp"

namespace tallycast::cli {

/// Waits for the witnesses, has them write a new identity, and then adds that to the cluster file. It can be repeated,
/// and never begins a cluster again.
int found(const std::filesystem::path& cluster);

/// In a cluster of several shards, only those that are named give anything up.
int accept_loss(const std::filesystem::path& cluster, const NamedShards& shards);

}  // namespace tallycast::cli
