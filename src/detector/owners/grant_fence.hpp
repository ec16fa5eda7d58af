// One cell in each later shard, which says from which replicas routers have been forced.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "detector/owners/owner_table.hpp"

namespace tallycast::detector {

/// A read takes up to two round trips, and a swap three and a write to disk.
inline constexpr Duration kOwnerCallLimit = std::chrono::milliseconds(2500);

/// The table of owners from which a replica has its grants.
struct GrantBasis {
  ClusterId history{};
  /// Its own entry in that table's forcings.
  std::uint64_t forced = 0;
  friend bool operator==(const GrantBasis&, const GrantBasis&) = default;
};

/// Once it is true, the shard renews no grant that these forcings have taken away. False if it did not answer.
[[nodiscard]] bool raise_fence(ControlRegister& shard, ClusterId history, const Forcings& forcings);

/// One read of a shard's fence renews all of a replica's grants, so its totals do not wait for the first shard's
/// witnesses. For one thread.
class FenceWatch {
 public:
  FenceWatch(ControlRegister& shard, std::uint16_t id) : shard_(&shard), id_(id) {}

  /// Whether the shard answers, and those grants still stand. A restore of the table takes all grants away, so the
  /// first look by another history names that in the fence.
  bool allows(const GrantBasis& basis);

 private:
  ControlRegister* shard_;
  std::uint16_t id_;
  std::optional<ClusterId> named_;
  /// Of this shard, when the basis was new. Its restore may undo a rise.
  std::optional<std::pair<GrantBasis, ClusterId>> seen_;
};

}  // namespace tallycast::detector
