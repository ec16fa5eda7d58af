// Whole runs, from a seed or from a scenario file.
#pragma once

#include <map>
#include <string>

#include "sim/world/basics.hpp"

namespace tallycast::sim {

struct Report {
  /// Empty if every promise held.
  std::string violation;
  /// Equal for two runs only if they sent the same datagrams at the same times.
  std::uint64_t trace = 0;
  /// What the run did, by name: its own figures, and the nodes' counters added up.
  std::map<std::string, std::uint64_t, std::less<>> counts;
  /// Its figures that do not add up. Of several runs it has the highest.
  std::map<std::string, std::uint64_t, std::less<>> peaks;

  /// Adds another run's trace and counts.
  void add(const Report& other);
  /// Adds those that are counters.
  void add(const std::vector<Metric>& metrics);
};

/// The kinds of run.
enum class Trial : std::uint8_t {
  /// The seed picks one of the others.
  kAny,
  /// Many faults, on machines of unlimited capacity.
  kFaults,
  /// The same with aggregators, and replicas that take sums.
  kSums,
  /// More load than the machines can carry.
  kOverload,
  kOverloadWithSums,
  /// One node is far away or behind a narrow link, and must catch up while traffic goes on.
  kDistance,
  /// Several witnesses of a shard come back on old or empty folders.
  kOldFolders,
  /// Two witnesses outlive the third, and restart while it is away or on its way back.
  kLostSite,
  /// Several regions, which are cut off or lose their cores.
  kMap,
};

/// What a seed is not left to pick.
struct Choices {
  Trial trial = Trial::kAny;
  /// With zero, the seed picks a few.
  std::size_t replicas = 0;
  /// Variables are added and grown all the while, as in with_growth(). Not with Trial::kDistance.
  bool grows = false;
};

Report run_seed(std::uint64_t seed, Choices choices = {}, Telling telling = {});

/// Checks the promises. The scenario's own expectations are about a real machine, and are not checked.
Report run_scenario(const bench::Scenario& scenario, Telling telling = {});

}  // namespace tallycast::sim
