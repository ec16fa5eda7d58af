// Where the library's threads run.
#pragma once

#include <vector>

namespace tallycast {

struct ThreadOptions {
  /// If this is empty, a node's threads get the cores of the thread that starts it.
  std::vector<unsigned> cores;
  /// The SCHED_FIFO priority of a replica's ticks, up to 98. Switches and aggregators take the next one up. With zero,
  /// the library changes no thread's priority, and flags can be late while those cores are busy.
  int priority = 1;
};

/// Holds for every thread that the library starts in this process from now on, so call it before making a node.
/// Throws Error, and changes nothing, for a bad priority or for a core that the process may not use.
void set_threads(const ThreadOptions& options);

}  // namespace tallycast
