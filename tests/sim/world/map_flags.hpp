// The flags that a scenario on a map owes, and how long after light they come.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sim/world/runs.hpp"
#include "sim/world/simulation.hpp"

namespace tallycast::sim {

/// Each subscriber owes a flag for a flood whose strength counts by the ingresses that can reach it throughout. So each
/// side of a cut is held to what enters it. All times count from when it is made.
class MapFlags {
 public:
  /// All arguments must outlive it.
  MapFlags(Simulation& simulation, const bench::Scenario& scenario, const std::vector<bench::Fault>& faults);

  /// Starts the flood in its time, and judges its flags once the last is overdue. Each needs a key of its own.
  void attack(const bench::Attack& attack);
  /// For each datagram that is sent.
  void count(const Packet& packet);
  /// Runs until all floods have been judged.
  void finish();
  void add_to(Report& report) const;

 private:
  struct Owed {
    /// The longest delay from the ingresses that reach it.
    Duration light{};
    /// From the flood's first packet.
    Duration within{};
  };
  struct Load {
    std::uint64_t datagrams = 0;
    std::uint64_t bytes = 0;
  };

  [[nodiscard]] bool is_faulted(bench::NodeId node, Duration begin, Duration end) const;
  /// Whether a region has a switch, and a meter if there are any, that work all that time.
  [[nodiscard]] bool has_core(std::size_t region, Duration begin, Duration end) const;
  [[nodiscard]] std::optional<Owed> owed(const bench::Attack& attack, std::span<const bench::NodeId> ingresses,
                                         bench::NodeId subscriber) const;
  void judge(const bench::Attack& attack);

  Simulation* simulation_;
  const bench::Scenario* scenario_;
  const std::vector<bench::Fault>* faults_;
  bench::Atlas atlas_;
  Time start_;
  Time judged_by_;
  /// In milliseconds, one for each flood.
  std::vector<double> over_light_;
  std::vector<double> in_region_;
  std::uint64_t flags_ = 0;
  /// Within the scenario's length: all that crosses between regions, the fast lane's part of that, what each meter
  /// receives and what each switch sends.
  Load long_haul_;
  Load fast_long_haul_;
  std::map<NodeId, Load> loads_;
};

/// A few regions of a few replicas, with floods and crowds, while regions are cut off and lose their cores.
bench::Scenario draw_map_scenario(std::uint64_t seed);

}  // namespace tallycast::sim
