// A lock for a thread that would otherwise take it again before anybody else has woken.
#pragma once

#include <atomic>
#include <cstdint>

namespace tallycast {

/// Threads get it in the order in which they asked, however long each waits for a core.
class FairMutex {
 public:
  void lock() {
    const std::uint32_t ticket = next_++;
    for (std::uint32_t served = served_; served != ticket; served = served_) {
      served_.wait(served);
    }
  }
  void unlock() {
    ++served_;
    served_.notify_all();
  }

 private:
  std::atomic<std::uint32_t> next_ = 0;
  std::atomic<std::uint32_t> served_ = 0;
};

}  // namespace tallycast
