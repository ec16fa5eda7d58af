// A node's log, on standard error.
#pragma once

#include <string_view>

#include "detector/config/node_name.hpp"

namespace tallycast::detector {

/// Writes a line about the node. A log that stalls holds its callers up for a second, once. Lines then queue, up to a
/// limit, and those that are lost are counted in a later line.
void log(NodeName node, std::string_view text);

}  // namespace tallycast::detector
