// Which of the two threads of a replica or an aggregator handles each datagram. Nothing in one need be valid.
#pragma once

#include "protocol/wire/frame.hpp"

namespace tallycast {

/// Rollups, reads, peers' totals and the register.
constexpr bool is_for_keeper(Kind kind) {
  return kind == Kind::kRollup || (kind >= Kind::kVectorRequest && kind <= Kind::kSnapshotWait) ||
         (kind >= Kind::kQuery && kind <= Kind::kSummed) || (kind >= Kind::kCellRequest && kind <= Kind::kValuePage);
}

/// The fast thread `publishes` at a replica that takes no updates.
inline bool is_for_fast_thread(Bytes datagram, bool publishes) {
  return Frame::is_for_fast_lane(datagram) ||
         (publishes && datagram.size() >= kHeaderBytes && !is_for_keeper(Frame(datagram).kind()));
}

/// A rollup is of use only once its head has come, which is sent last. So no other page wakes a thread that dozes.
inline bool is_page_before_head(Bytes datagram) {
  const Frame frame(datagram);
  return datagram.size() >= kHeaderBytes && frame.kind() == Kind::kRollup &&
         frame.topic() != rollup_topic(false, kRollupLanes) && frame.topic() != rollup_topic(true, kRollupLanes);
}

}  // namespace tallycast
