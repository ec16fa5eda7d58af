// Moving every total from the witnesses' folders of one cluster into those of another, on this machine alone.
#pragma once

#include <cstdint>

#include "tallycast/cluster.hpp"

namespace tallycast::cli {

/// Both have the same variables, apart from their topics. Only their witnesses' data_dir are used, and those of `to`
/// must be empty. The new folders are read back from disk and compared. Returns how many keys had a total.
/// Throws Error with the witnesses' own words if the old folders do not open.
std::uint64_t copy_totals(const Cluster& from, const Cluster& to);

}  // namespace tallycast::cli
