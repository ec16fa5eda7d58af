// Work that one thread leaves for another.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <utility>
#include <vector>

namespace tallycast {

/// A bounded queue from one thread to one other, in which neither ever waits. The thread that leaves a task also frees
/// it, so the two never meet in the allocator.
class Handoff {
 public:
  explicit Handoff(std::size_t room) : tasks_(room) {}

  /// False if it is full.
  bool leave(std::function<void()> task) {
    for (const std::size_t done = done_.load(std::memory_order_acquire); freed_ != done; ++freed_) {
      tasks_[freed_ % tasks_.size()] = nullptr;
    }
    const std::size_t left = left_.load(std::memory_order_relaxed);
    if (left - freed_ == tasks_.size()) {
      return false;
    }
    tasks_[left % tasks_.size()] = std::move(task);
    left_.store(left + 1, std::memory_order_release);
    return true;
  }

  void run() {
    const std::size_t left = left_.load(std::memory_order_acquire);
    for (std::size_t next = done_.load(std::memory_order_relaxed); next != left; ++next) {
      tasks_[next % tasks_.size()]();
      done_.store(next + 1, std::memory_order_release);
    }
  }

 private:
  std::vector<std::function<void()>> tasks_;
  std::size_t freed_ = 0;
  std::atomic<std::size_t> left_{0};
  std::atomic<std::size_t> done_{0};
};

}  // namespace tallycast
