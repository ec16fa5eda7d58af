// A running node's idea of the common time.
#pragma once

#include "protocol/fast/signal/common_clock.hpp"
#include "tallycast/node.hpp"

namespace tallycast {

/// For a replica or an aggregator, from any thread. It waits for a turn of the fast thread.
CommonTime common_time_of(const Node& node);

}  // namespace tallycast
