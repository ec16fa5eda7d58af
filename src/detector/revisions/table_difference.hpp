// The changes that lead from the tracked prefixes to a new list of them.
#pragma once

#include <span>
#include <vector>

#include "detector/prefixes/prefix_table.hpp"

namespace tallycast::detector {

/// Whether the table has that very prefix, and not as retired.
bool is_tracked(const Prefix& prefix, const PrefixTable& table);

/// Additions first, each kind in the order of its keys or prefixes.
std::vector<PrefixChange> changes_to(const PrefixList& wanted, const PrefixTable& table);

/// Takes out the changes that could end one of these bans, and returns them.
std::vector<PrefixChange> put_off_for(std::span<const Prefix> bans, const PrefixTable& table,
                                      std::vector<PrefixChange>& changes);

}  // namespace tallycast::detector
