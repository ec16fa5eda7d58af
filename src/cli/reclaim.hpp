// Making room for new prefixes, by taking back the keys of retired ones.
#pragma once

#include <span>
#include <vector>

#include "detector/ingest/prefix_table.hpp"
#include "detector/service/settings.hpp"

namespace tallycast::cli {

/// Whether the additions need more keys than are spare.
bool lacks_room(const ingest::PrefixTable& table, std::span<const ingest::PrefixChange> additions);

/// The changes that make as many keys spare as may be. Every replica must have loaded `table`, so that nothing is added
/// to a retired prefix's total any more. Throws Error if the cluster does not answer, or the additions still cannot
/// fit.
std::vector<ingest::PrefixChange> plan_reclaiming(const service::Settings& settings, const ingest::PrefixTable& table,
                                                  std::span<const ingest::PrefixChange> additions);

}  // namespace tallycast::cli
