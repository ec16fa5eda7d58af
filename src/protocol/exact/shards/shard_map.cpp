#include "protocol/exact/shards/shard_map.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace tallycast {
namespace {

void keep_part(std::vector<NodeSpec>& nodes, std::size_t shard, std::size_t shards) {
  const std::size_t each = nodes.size() / shards;
  nodes.erase(nodes.begin(), nodes.begin() + static_cast<std::ptrdiff_t>(shard * each));
  nodes.resize(each);
}

}  // namespace

Cluster view_of_shard(const Cluster& whole, std::uint8_t shard) {
  Cluster view = whole;
  view.only_shard = shard;
  keep_part(view.witnesses, shard, whole.shards);
  view.tuning.registers /= whole.shards;
  view.tuning.replica_retain_bytes = std::max(whole.tuning.replica_retain_bytes / whole.shards, kMinRetainBytes);
  return view;
}

Place place_of(const Cluster& whole, Role role, std::size_t id) {
  if (is_sharded(role)) {
    const std::size_t each = whole.nodes(role).size() / whole.shards;
    return {node_id(role, id % each), {static_cast<std::uint8_t>(id / each)}};
  }
  Place place{node_id(role, id), std::vector<std::uint8_t>(whole.shards)};
  std::iota(place.shards.begin(), place.shards.end(), 0);
  return place;
}

ShardMap::ShardMap(const Cluster& cluster) : whole_(cluster.variables) {
  for (std::uint8_t shard = 0; shard < cluster.shards; ++shard) {
    parts_.emplace_back(cluster.variables, shard, cluster.shards);
  }
}

std::optional<Topic> ShardMap::local_topic(std::uint8_t shard, Topic topic) const {
  const std::uint32_t variable = whole_.variable_of(topic);
  if (whole_.is_catch_all(topic) && (!whole_.is_added(variable) || variable >= kMaxVariables)) {
    throw Error(fmt::format("there is no topic {}: the cluster has {}", raw(topic), whole_.topics()));
  }
  if (whole_.is_added(variable)) {
    return shard == 0 ? std::optional(parts_[0].catch_all(variable)) : std::nullopt;
  }
  const Key first{whole_.keys_of(topic).begin};
  if (shard_of(variable, first) != shard) {
    return std::nullopt;
  }
  return parts_[shard].topic_of(variable, local_key(shard, variable, first));
}

Topic ShardMap::whole_topic(std::uint8_t shard, Topic local) const {
  const Layout& part = parts_[shard];
  const std::uint32_t variable = part.variable_of(local);
  if (part.is_catch_all(local)) {
    return whole_.catch_all(variable);
  }
  return whole_.topic_of(variable, whole_key(shard, variable, Key{part.keys_of(local).begin}));
}

}  // namespace tallycast
