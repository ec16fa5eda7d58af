// How a node's process ends when a thread that cannot report it runs out of memory.
#pragma once

namespace tallycast::detector {

/// From now on, if memory or a new thread cannot be had and nobody catches that, the process prints the cause and exits
/// with 1. The thread that takes the last of the memory need not be the one that then lacks some.
void exit_when_memory_runs_out();

}  // namespace tallycast::detector
