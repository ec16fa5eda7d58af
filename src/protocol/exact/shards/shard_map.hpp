// How a cluster's keys, topics and nodes are divided among its shards.
#pragma once

#include <optional>
#include <vector>

#include "protocol/wire/frame.hpp"
#include "protocol/wire/layout.hpp"

namespace tallycast {

/// The cluster as one shard's machines see it: its own witnesses, numbered from 0, and its part of each
/// switch's registers and of each replica's memory.
Cluster view_of_shard(const Cluster& whole, std::uint8_t shard);

/// Where a node of the whole cluster works.
struct Place {
  /// Its name in each of those shards' views.
  NodeId node{};
  /// One shard for a witness, and all of them for any other node.
  std::vector<std::uint8_t> shards;
};
Place place_of(const Cluster& whole, Role role, std::size_t id);

/// A shard's machines number its keys and topics from 0. Applications know only the numbers of the whole cluster.
class ShardMap {
 public:
  /// Takes the whole cluster or any view of it.
  explicit ShardMap(const Cluster& cluster);

  [[nodiscard]] std::uint8_t shards() const { return static_cast<std::uint8_t>(parts_.size()); }
  [[nodiscard]] const Layout& whole() const { return whole_; }
  [[nodiscard]] const Layout& part(std::uint8_t shard) const { return parts_[shard]; }

  /// The variable's keys that the shard has or can come to have, which may be none.
  [[nodiscard]] KeyRange keys_of(std::uint8_t shard, std::uint32_t variable) const {
    return parts_[shard].range_of(variable);
  }
  /// For a key in range.
  [[nodiscard]] std::uint8_t shard_of(std::uint32_t variable, Key key) const {
    std::uint8_t shard = 0;
    while (raw(key) >= keys_of(shard, variable).end) {
      ++shard;
    }
    return shard;
  }
  [[nodiscard]] Key local_key(std::uint8_t shard, std::uint32_t variable, Key key) const {
    return Key{raw(key) - keys_of(shard, variable).begin};
  }
  [[nodiscard]] Key whole_key(std::uint8_t shard, std::uint32_t variable, Key local) const {
    return Key{raw(local) + keys_of(shard, variable).begin};
  }
  /// Empty if the topic is another shard's. Throws Error if the cluster has no such topic.
  [[nodiscard]] std::optional<Topic> local_topic(std::uint8_t shard, Topic topic) const;
  [[nodiscard]] Topic whole_topic(std::uint8_t shard, Topic local) const;

 private:
  Layout whole_;
  std::vector<Layout> parts_;
};

}  // namespace tallycast
