// The alerts of one node's detector, checked against the floods that there have been.
#pragma once

#include <map>
#include <set>

#include "detector/alerts/detector.hpp"
#include "sim/world/world.hpp"

namespace tallycast::sim {

class Flags {
 public:
  Flags(const World& world, NodeId node) : world_(&world), node_(node) {}

  /// The plan's rule. A detector with these throws Violation when it flags an innocent key or a flood that is long
  /// past, or ends an alert as calm while its flood goes on.
  detector::DetectorOptions options(Time started);
  [[nodiscard]] bool has_flagged(Key key) const { return flagged_.contains(key); }
  /// kNever if there has been none.
  [[nodiscard]] Time first_flag(Key key) const { return has_flagged(key) ? flagged_.at(key) : kNever; }
  [[nodiscard]] bool has_flagged_sum() const { return has_flagged_sum_; }
  /// How many alerts have started.
  [[nodiscard]] std::size_t alerts() const { return alerts_; }
  [[nodiscard]] const std::set<Key>& active() const { return active_; }

 private:
  void on_alert(const detector::Alert& alert);

  const World* world_;
  NodeId node_;
  std::map<Key, Time> flagged_;
  std::set<Key> active_;
  bool has_flagged_sum_ = false;
  std::size_t alerts_ = 0;
};

}  // namespace tallycast::sim
