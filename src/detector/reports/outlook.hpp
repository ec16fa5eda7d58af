// From a node's weaknesses to the size of flood that it is still sure to flag.
#pragma once

#include "detector/reports/node_report.hpp"

namespace tallycast::detector {

/// Adds the weakness of a node that is not ready, then sets NodeReport::sure for prefixes with
/// this limit, and says it among the problems.
void assess(NodeReport& report, const Rate& limit);

}  // namespace tallycast::detector
