// The network that a scenario puts around a node.
#pragma once

#include "bench/node/record.hpp"

namespace tallycast::bench {

/// Call it once, before the node starts. The record must outlive the node, and gets the bytes that cross between
/// regions.
void surround(Node& node, const Scenario& scenario, Record& record);

}  // namespace tallycast::bench
