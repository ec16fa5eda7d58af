// A running replica's way to signal targets.
#pragma once

#include "tallycast/replica.hpp"

namespace tallycast {

class TargetSignaller;

/// The first call takes its memory. It lives as long as the replica. For one thread at a time.
TargetSignaller& targets_of(const Replica& replica);

}  // namespace tallycast
