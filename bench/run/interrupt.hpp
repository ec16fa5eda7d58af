// Turns SIGINT and SIGTERM into an exception, so that a run stops its nodes and removes its folder.
#pragma once

#include "tallycast/types.hpp"

namespace tallycast::bench {

void catch_interrupts();

/// Throws Error if a signal has come.
void check_interrupt();

/// Throws Error soon after a signal.
void sleep_until(Time time);

}  // namespace tallycast::bench
