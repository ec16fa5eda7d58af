// The tools for scripts with aggregators.
#pragma once

#include "protocol/sums/timing.hpp"
#include "sim/script.hpp"

namespace tallycast::sim {

inline constexpr NodeId kA0 = aggregator_id(0);
inline constexpr NodeId kA1 = aggregator_id(1);
inline constexpr NodeId kA2 = aggregator_id(2);

inline Match operator|(Match first, Match second) { return ~(~std::move(first) & ~std::move(second)); }

/// A cluster in which the first aggregator has become the sender of rollups.
class SumsScript : public Script {
 public:
  explicit SumsScript(Plan plan) : Script(std::move(plan)) { run_for(2 * sums::kRollupInterval); }

  /// Keeps the first two aggregators from hearing of each other, until both send rollups.
  Fabric::RuleId fork() {
    const Fabric::RuleId apart = fabric.drop(from({kA0, kA1}) & to({kA0, kA1}));
    const std::uint64_t before = rollups_sent_by(kA1);
    EXPECT_TRUE(run_until([&] { return rollups_sent_by(kA1) > before; }, 2 * sums::kRollupOverdue));
    return apart;
  }

  [[nodiscard]] std::uint64_t rollups_sent_by(NodeId aggregator) const {
    return hosts.aggregator(aggregator).second.metrics().rollups_sent;
  }
};

}  // namespace tallycast::sim
