// What a running node can give to a backup.
#pragma once

#include <functional>
#include <optional>

#include "runtime/disk/backup.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

struct Holding {
  ClusterId history{};
  /// The totals have all that was saved this long ago. Empty if there is no proof.
  std::optional<Duration> age;
};

/// Nothing unless the node has all of the shard's totals, in a history that it does not know to have ended.
std::optional<Holding> holding_of(const Node& node, std::uint8_t shard);
/// By variable: how many of the shard's keys there are up to the last that has a total. Throws as cut_of().
std::vector<std::uint32_t> keys_held(const Node& node, std::uint8_t shard);
/// Those totals, with no cells. The node's exact lane stands still while they are copied. Throws Error if it has none.
/// `check` is shown each key of a first variable that has a total, as the whole cluster numbers it.
Cut cut_of(const Node& node, std::uint8_t shard, const std::function<void(const VariableSpec&, Key)>& check = {});
/// Adds every cell of the shard's register. False if two witnesses leave any one call unanswered for `limit`.
bool add_register(Cut& cut, const Node& node, std::uint8_t shard, Duration limit);

/// By the node's shards. Zero where it has none yet.
std::vector<ClusterId> histories_of(const Node& node);
/// Whether an accepted loss may lie behind any of those, since it began with one or with a restore.
bool may_follow_loss(const Node& node);

}  // namespace tallycast
