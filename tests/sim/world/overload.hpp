// Runs on machines of finite capacity, with more load than they can carry.
#pragma once

#include "sim/world/simulation.hpp"

namespace tallycast::sim {

/// A cluster whose ordinary traffic takes a fifth to a half of its capacity. With `replicas` zero, the seed picks.
Plan draw_overload_plan(std::uint64_t seed, std::size_t replicas);

/// Sprays, long outages and slow machines, with floods throughout, and then a calm in which all must return to normal.
class OverloadRun {
 public:
  explicit OverloadRun(Simulation& simulation);

  void run();

 private:
  void spray();
  void outage();
  void slow_down();
  /// Entries that are all too heavy to be held back.
  void swamp();
  /// Floods may be missed for this long, and for a second after `end` is called.
  void endure_swamped(Duration length, const std::function<void()>& end);
  /// Lets time pass, with one flood after another in runs that have floods.
  void endure(Duration length);
  void calm_down();

  Simulation* simulation_;
  World* world_;
  Dice* dice_;
  bool floods_ = true;
  /// The load beyond what could be carried since the last calm, as time at the full capacity.
  Duration excess_{};
  std::uint32_t next_flood_key_ = 1;
};

}  // namespace tallycast::sim
