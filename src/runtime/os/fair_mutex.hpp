// A lock for a thread that would otherwise take it again before anybody else has woken.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace tallycast {

/// Threads get it in the order in which they asked, however long each waits for a core.
class FairMutex {
 public:
  void lock() {
    std::unique_lock held(mutex_);
    const std::uint64_t ticket = next_++;
    turned_.wait(held, [&] { return served_ == ticket; });
  }
  void unlock() {
    const std::scoped_lock held(mutex_);
    ++served_;
    turned_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable turned_;
  std::uint64_t next_ = 0;
  std::uint64_t served_ = 0;
};

}  // namespace tallycast
