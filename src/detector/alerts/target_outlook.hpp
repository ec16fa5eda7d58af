// Says when a limit for hosts or for a kind of traffic may miss a flood.
#pragma once

#include "detector/alerts/outlook.hpp"

namespace tallycast::detector {

/// `outlook` has the reports on targets, and `rules` is a RuleTable::of_targets(). Whatever weakens those becomes one
/// weakness, which leaves the sure rate of prefixes as it is. Returns the multiple of its limit from which a target's
/// flood is sure to be flagged, or zero if none is known.
/// While no target has traffic, only the keys' counts show how a flood's would be dated and sampled.
double add_target_weakness(NodeStatus& status, const Outlook& outlook, const RuleTable& rules,
                           const Coarseness& of_keys, Time now);

}  // namespace tallycast::detector
