// Runs in which one node must catch up from far away, or over a narrow link, while traffic goes on.
#pragma once

#include "sim/world/simulation.hpp"

namespace tallycast::sim {

/// What befalls the node, and the cluster around it.
struct Setback {
  NodeId node = replica_id(1);
  /// For every replica.
  Takes takes = Takes::kUpdates;
  Duration round_trip{};
  /// What its link carries, as a multiple of its stream. Zero: any amount.
  double link = 0;
  /// Its queue holds what it carries in this time.
  Duration queue = 30ms;
  bool policed = false;
  /// It is down for this long, or else cut off.
  Duration absence = 3s;
  bool restarts = false;
  /// Witnesses 0 and 1 cannot reach each other throughout. Neither could recover if it restarted.
  bool witnesses_are_apart = false;
  /// Traffic stops as the node comes back.
  bool quiet = false;

  /// All have counts before the trouble begins.
  std::uint32_t keys = 20'000;
  /// The most in each replica's tick.
  std::size_t entries = 200;
  std::size_t leaves = 0;
};

Setback draw_setback(std::uint64_t seed);
/// Its rings hold about a second of the traffic.
Plan plan_for(const Setback& setback, std::uint64_t seed);

/// The node must catch up in a time that follows from its link and its distance, and then keep up. Until it has, its
/// status must report a problem.
class DistanceRun {
 public:
  DistanceRun(Simulation& simulation, const Setback& setback);

  /// Returns how long the node took to catch up.
  Duration run();

 private:
  void fill_totals();
  /// Its stream: what it is sent in health, or what it sends if that is more.
  double measure_bytes_per_s();
  void stay_away();
  Duration await_catching_up(Duration limit);
  /// Whether it has all that was saved this long ago.
  [[nodiscard]] bool is_within(Duration lag) const;
  /// Empty if it has caught up, and says so.
  [[nodiscard]] std::string complaint() const;

  Simulation* simulation_;
  World* world_;
  Setback setback_;
};

}  // namespace tallycast::sim
