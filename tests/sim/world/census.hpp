// Counts what each node sends, to check that trouble never adds traffic.
#pragma once

#include <map>

#include "sim/world/fabric.hpp"

namespace tallycast::sim {

/// No timeout, loss or stall may raise a node's datagrams above its healthy rate, apart from repairs that are paced by
/// their own answers. Switches and leaves are not counted, since they only copy and answer what others send.
class Census {
 public:
  void on_sent(const Packet& packet);
  void on_delivered(const Packet& packet);
  /// One that is over the limit. Their share is drawn, so a meter's repeats are judged by the flood, not by the second.
  void on_flood() { ++floods_; }

  /// Begins a new count.
  void begin(Time now);
  /// The count was of a healthy cluster. Nodes take over each other's work, so each role's rate is that of its busiest.
  void take_as_healthy(Time now);
  /// Throws Violation if the count is above the healthy rate.
  void require_no_more(std::string_view trouble, Time now) const;

 private:
  struct Sent {
    std::map<Kind, double> by_kind;
    double answers_received = 0;

    [[nodiscard]] double unpaced() const;
    /// The part of that which repeats rises.
    [[nodiscard]] double repeats() const;
  };

  std::map<NodeId, Sent> sent_;
  Time since_ = kNever;
  std::map<Role, double> healthy_per_s_;
  std::map<Role, double> repeats_per_flood_;
  double floods_ = 0;
};

}  // namespace tallycast::sim
