// The rate from which a meter is sure to flag a flood, by what its windows, intervals and samples make of one.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "detector/alerts/rule_table.hpp"
#include "tallycast/node.hpp"

namespace tallycast::detector {

/// The multiple of its limit from which a flood is promised a flag.
inline constexpr double kWeakestFlood = 1.15;

/// The worst of the recent counts.
struct Coarseness {
  /// The most packets that one sample stands for, and its most bytes.
  std::uint32_t sampling = 1;
  std::uint32_t largest_sample = 0;
  Duration interval{};
  /// How late they come.
  Duration delay{};
  /// The true traffic is up to this many times what the meter gets, apart from what weaknesses report.
  double thinning = 1;

  [[nodiscard]] Coarseness with(const Coarseness& other) const;
};

/// Raises the sure rate for such counts, and weakens the status if they are too coarse for any of the rules.
/// `whose` names the source of their intervals, for a sentence.
void add_coarseness(NodeStatus& status, const RuleTable& rules, const Coarseness& counts, std::string_view whose);

/// For all of the weaknesses together. Empty if one of them may hide a flood of any size.
std::optional<Rate> sure_rate(const NodeStatus& status, const Rate& limit);

/// For Weakness::unseen: a rate, and what one must add to the general limit to be `times` as much.
Counts per_second(const Rate& rate);
Counts excess(const RuleTable& rules, double times);

}  // namespace tallycast::detector
