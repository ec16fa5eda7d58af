// Asks the running nodes whether they give the spare keys the same prefixes.
#pragma once

#include <cstdint>

#include "detector/ingest/prefix_table.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::service {

/// Whether an aggregator, or a replica other than `self`, has loaded prefix changes that are not those of `table`. It
/// waits only briefly for nodes that do not answer.
bool some_node_has_other_changes(const Cluster& cluster, std::uint16_t self, const ingest::PrefixTable& table);

}  // namespace tallycast::service
