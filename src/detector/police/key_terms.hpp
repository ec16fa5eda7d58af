// What the rules say about policing a key or a sum.
#pragma once

#include <optional>
#include <vector>

#include "detector/alerts/rule_table.hpp"
#include "detector/police/shares.hpp"

namespace tallycast::detector {

/// The policed sums that hold the key, smallest first.
std::vector<WholeSubject> sums_around(Key key, const RuleTable& rules);
/// Empty unless its rule polices, and the meter means the same by it.
std::optional<Shares::Terms> terms_of(const PresentRate& present, const RuleTable& rules);

}  // namespace tallycast::detector
