// The option --shard of the commands that give data up.
#pragma once

#include <fmt/format.h>

#include <set>

#include "tallycast/cluster.hpp"

namespace tallycast::cli {

using NamedShards = std::set<unsigned>;

/// Throws Error if the cluster lacks one of them.
inline void require_shards(const NamedShards& shards, const Cluster& cluster) {
  if (!shards.empty() && *shards.rbegin() >= cluster.shards) {
    throw Error(fmt::format("there is no shard {}: the cluster's last is {}", *shards.rbegin(), cluster.shards - 1));
  }
}

}  // namespace tallycast::cli
