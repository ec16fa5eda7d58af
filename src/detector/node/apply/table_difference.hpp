// The changes that lead from the tracked prefixes to a new list of them.
#pragma once

#include <span>
#include <vector>

#include "detector/prefixes/prefix_table.hpp"

namespace tallycast::service {

/// Whether the table has that very prefix, and not as retired.
bool is_tracked(const ingest::Prefix& prefix, const ingest::PrefixTable& table);

/// Additions first, each kind in the order of its keys or prefixes.
std::vector<ingest::PrefixChange> changes_to(const ingest::PrefixList& wanted, const ingest::PrefixTable& table);

/// Takes out the changes that could end one of these bans, and returns them.
std::vector<ingest::PrefixChange> put_off_for(std::span<const ingest::Prefix> bans, const ingest::PrefixTable& table,
                                              std::vector<ingest::PrefixChange>& changes);

}  // namespace tallycast::service
