// Work spread over the machine's cores.
#pragma once

#include <sched.h>

#include <atomic>
#include <cstddef>
#include <future>
#include <vector>

namespace tallycast::bench {

/// The cores that this process may use.
inline std::size_t usable_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? static_cast<std::size_t>(CPU_COUNT(&cores)) : 1;
}

/// Calls `work(task)` once for every task. Passes on an exception, once all threads have ended.
template <typename Work>
void in_parallel(std::size_t threads, std::size_t tasks, Work work) {
  std::atomic<std::size_t> next{0};
  std::vector<std::future<void>> running;
  running.reserve(threads);
  for (std::size_t thread = 0; thread < threads; ++thread) {
    running.push_back(std::async(std::launch::async, [&] {
      for (std::size_t task = next++; task < tasks; task = next++) {
        work(task);
      }
    }));
  }
  for (std::future<void>& thread : running) {
    thread.get();
  }
}

}  // namespace tallycast::bench
