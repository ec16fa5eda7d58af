// The alerts of one node's detector, checked against the floods that there have been.
#pragma once

#include <set>

#include "detector/detect/detector.hpp"
#include "sim/world/world.hpp"

namespace tallycast::sim {

class Flags {
 public:
  Flags(const World& world, NodeId node) : world_(&world), node_(node) {}

  /// The plan's rule. A detector with these throws Violation when it flags an innocent key.
  detect::DetectorOptions options();
  [[nodiscard]] bool has_flagged(Key key) const { return flagged_.contains(key); }
  [[nodiscard]] const std::set<Key>& active() const { return active_; }

 private:
  void on_alert(const detect::Alert& alert);

  const World* world_;
  NodeId node_;
  std::set<Key> flagged_;
  std::set<Key> active_;
};

}  // namespace tallycast::sim
