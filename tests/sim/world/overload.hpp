// Runs on machines of finite capacity, with more load than they can carry.
#pragma once

#include "sim/world/simulation.hpp"

namespace tallycast::sim {

/// A cluster whose ordinary entries take up to two fifths of a subscriber's capacity. With `replicas` zero, the seed
/// picks: seldom hundreds, and otherwise a few.
Plan draw_overload_plan(std::uint64_t seed, std::size_t replicas);

/// Up to three episodes of trouble, with floods throughout, and then a calm in which all must return to normal.
class OverloadRun {
 public:
  explicit OverloadRun(Simulation& simulation);

  void run();

 private:
  /// These two add traffic. The entries of a swamp are all too heavy to be left out of a signal.
  void spray();
  void swamp();
  /// The rest add none, and so no node may either.
  void outage();
  void stall();
  void stop_saving();
  void slow_down();
  void choke();
  void lose();

  void begin_count();
  void end_count(std::string_view trouble) const;
  /// Floods may be missed, though not in silence, for this long and for 200 ms after `end` is called.
  void endure_swamped(Duration length, const std::function<void()>& end);
  /// Lets time pass, with one flood after another in runs that have floods.
  void endure(Duration length);
  void calm_down();

  Simulation* simulation_;
  World* world_;
  Dice* dice_;
  bool floods_ = true;
  bool found_backlog_ = false;
  std::uint32_t next_flood_ = 1;
};

}  // namespace tallycast::sim
