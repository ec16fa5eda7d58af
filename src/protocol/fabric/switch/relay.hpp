// Passing stamped frames on unread: the work of a leaf.
#pragma once

#include <vector>

#include "protocol/fabric/link/switch_link.hpp"
#include "protocol/fabric/switch/multicast.hpp"

namespace tallycast {

class Relay {
 public:
  /// `upstream` is the link that brings the frames. All three must outlive it.
  Relay(Context& context, Multicast& multicast, const SwitchLink& upstream)
      : context_(&context), multicast_(&multicast), upstream_(&upstream) {}

  /// Keeps a copy until the next flush.
  void add(const Frame& frame);
  /// The same for a replica's frame. False if it is neither a repair nor a rollup's page.
  bool add_fetched(NodeId from, const Frame& frame);
  void answer(NodeId to, const Hello& hello, Time now);
  /// Sends what was added, and tells the subscribers if the switches that are heard have changed. Returns when
  /// to flush again.
  Time flush(Time now);

 private:
  Context* context_;
  Multicast* multicast_;
  const SwitchLink* upstream_;
  /// As last announced.
  SwitchSet unheard_ = 0;
  /// Frames, end to end.
  Buffer gathered_;
  std::vector<Departure> departures_;
};

}  // namespace tallycast
