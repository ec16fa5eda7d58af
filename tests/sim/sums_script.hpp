// The tools for scripts in which replicas take sums.
#pragma once

#include "protocol/exact/sums/timing.hpp"
#include "sim/script.hpp"

namespace tallycast::sim {

inline constexpr NodeId kA0 = aggregator_id(0);
inline constexpr NodeId kA1 = aggregator_id(1);
inline constexpr NodeId kA2 = aggregator_id(2);

inline Match operator|(Match first, Match second) { return ~(~std::move(first) & ~std::move(second)); }

/// A cluster in which the first witness has become the sender of rollups.
class SumsScript : public Script {
 public:
  explicit SumsScript(Plan plan) : Script(std::move(plan)) { run_for(2 * sums::kRollupInterval); }

  /// Keeps the second witness from hearing of the others' rollups, until it sends some too.
  Fabric::RuleId fork() {
    const Match with_others = (from({kW1}) & to({kW0, kW2})) | (from({kW0, kW2}) & to({kW1}));
    const Fabric::RuleId apart = fabric.drop(with_others & of_kind({Kind::kQuery, Kind::kReply}));
    const std::uint64_t before = rollups_sent_by(kW1);
    EXPECT_TRUE(run_until([&] { return rollups_sent_by(kW1) > before; }, 2 * sums::kRollupOverdue));
    return apart;
  }

  /// Those of its second thread.
  [[nodiscard]] const Metrics& served_by(NodeId witness) const { return hosts.witness(witness).second->metrics(); }
  [[nodiscard]] std::uint64_t rollups_sent_by(NodeId witness) const { return served_by(witness).rollups_sent; }
};

}  // namespace tallycast::sim
