// A replica's part in doing the work of its crowd's leaf, while that is away.
#pragma once

#include <optional>

#include "protocol/switch/relay.hpp"
#include "protocol/sync/crowd.hpp"

namespace tallycast {

/// It passes on whatever its own link brings, and leaves the search for a leaf to that link. Nothing is read or
/// checked, so it need not have caught up. One with a lasting backlog would make all late, so it falls silent and they
/// move on.
class StandIn {
 public:
  /// `own` is what the replica takes for itself. The context and the link must outlive it.
  StandIn(Context& context, SwitchLink& link, Subscription own);

  /// Whether sort() has anything to do for a datagram.
  [[nodiscard]] bool concerns(NodeId from) const { return serving_ || role_of(from) == Role::kReplica; }
  /// Keeps what the subscribers need. If a stand-in has passed the datagram on, makes `from` this replica's leaf.
  /// Returns false if it came only for the subscribers.
  bool sort(NodeId& from, Bytes datagram, bool caught_up);
  void on_hello(NodeId from, const Hello& hello, Time now);
  void poll(Time now);

 private:
  [[nodiscard]] bool is_passed_on(NodeId from, const Frame& frame) const;

  Context* context_;
  SwitchLink* link_;
  Crowd crowd_;
  Subscription own_;
  /// Made at the first Hello.
  std::optional<Multicast> multicast_;
  std::optional<Relay> relay_;
  bool serving_ = false;
  bool keeps_up_ = true;
  Time backlog_since_ = kNever;
};

}  // namespace tallycast
