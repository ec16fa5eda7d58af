// One variable's Watch over all the shards that a node follows.
#pragma once

#include <vector>

#include "protocol/exact/shards/shard_map.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// Keys of shards that the node does not follow are never passed, so marking them does nothing.
class WholeWatch final : public Watch {
 public:
  /// The map must outlive it.
  WholeWatch(const ShardMap& map, std::uint32_t variable) : map_(&map), variable_(variable), parts_(map.shards()) {}

  void attach(std::uint8_t shard, Watch& part) { parts_.at(shard) = &part; }

  void set_step(Counts step) override;
  void mark(Key key) override { tell_owner(key, &Watch::mark); }
  void unmark(Key key) override { tell_owner(key, &Watch::unmark); }

 private:
  void tell_owner(Key key, void (Watch::*tell)(Key));

  const ShardMap* map_;
  std::uint32_t variable_;
  /// By shard. Null for one that is not followed.
  std::vector<Watch*> parts_;
};

}  // namespace tallycast
