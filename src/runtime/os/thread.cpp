#include "runtime/os/thread.hpp"

#include <fmt/format.h>
#include <pthread.h>

#include <array>
#include <atomic>

#include "runtime/os/scheduling.hpp"
#include "tallycast/threads.hpp"

namespace tallycast {
namespace {

constexpr int kHighestPriority = 98;

/// It has no lock, which the child of a fork() could find held.
struct Chosen {
  std::array<std::atomic<bool>, CPU_SETSIZE> cores{};
  std::atomic<int> priority{ThreadOptions{}.priority};
};

Chosen& chosen() {
  static Chosen options;
  return options;
}

cpu_set_t chosen_cores() {
  cpu_set_t cores{};
  for (std::size_t core = 0; core < chosen().cores.size(); ++core) {
    if (chosen().cores.at(core)) {
      CPU_SET(core, &cores);
    }
  }
  return cores;
}

/// Those of the wanted cores that the kernel gives to a thread. The caller's own may be fewer.
cpu_set_t granted(cpu_set_t cores) {
  start_thread([&cores] {
    if (sched_setaffinity(0, sizeof cores, &cores) != 0 || sched_getaffinity(0, sizeof cores, &cores) != 0) {
      cores = {};
    }
  }).join();
  return cores;
}

}  // namespace

void set_threads(const ThreadOptions& options) {
  if (options.priority < 0 || options.priority > kHighestPriority) {
    throw Error(fmt::format("the priority must be from 0 to {}", kHighestPriority));
  }
  cpu_set_t cores{};
  for (const unsigned core : options.cores) {
    CPU_SET(core, &cores);
  }
  cores = granted(cores);
  for (const unsigned core : options.cores) {
    if (!CPU_ISSET(core, &cores)) {
      throw Error(fmt::format("this process may not use core {}", core));
    }
  }
  for (std::size_t core = 0; core < chosen().cores.size(); ++core) {
    chosen().cores.at(core) = CPU_ISSET(core, &cores);
  }
  chosen().priority = options.priority;
}

int chosen_priority() { return chosen().priority; }

unsigned usable_cores() {
  cpu_set_t cores = chosen_cores();
  const bool is_known = CPU_COUNT(&cores) > 0 || sched_getaffinity(0, sizeof cores, &cores) == 0;
  return is_known ? static_cast<unsigned>(CPU_COUNT(&cores)) : 0;
}

void settle_this_thread(const char* name) {
  if (name != nullptr) {
    pthread_setname_np(pthread_self(), name);
  }
  if (const cpu_set_t cores = chosen_cores(); CPU_COUNT(&cores) > 0) {
    sched_setaffinity(0, sizeof cores, &cores);
  }
}

}  // namespace tallycast
