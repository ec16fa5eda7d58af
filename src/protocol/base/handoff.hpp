// Work that one thread leaves for another.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <forward_list>
#include <functional>
#include <utility>

namespace tallycast {

/// A queue from one thread to one other, in which neither ever waits. The thread that leaves a task also frees it, so
/// the two never meet in the allocator.
class Handoff {
 public:
  /// Whoever gives it no bound must keep one by size().
  explicit Handoff(std::size_t room = SIZE_MAX) : room_(room) {}

  /// False if it is full.
  bool leave(std::function<void()> task) {
    for (const std::size_t done = done_.load(std::memory_order_acquire); freed_ != done; ++freed_) {
      tasks_.pop_front();
    }
    const std::size_t left = left_.load(std::memory_order_relaxed);
    if (left - freed_ == room_) {
      return false;
    }
    last_left_ = tasks_.insert_after(last_left_, std::move(task));
    left_.store(left + 1, std::memory_order_release);
    return true;
  }

  /// A task that throws is done too.
  void run() {
    const std::size_t left = left_.load(std::memory_order_acquire);
    for (std::size_t next = done_.load(std::memory_order_relaxed); next != left; ++next) {
      const absl::Cleanup count = [&] { done_.store(next + 1, std::memory_order_release); };
      (*++last_done_)();
    }
  }

  /// For either thread: the tasks that are not yet done.
  [[nodiscard]] std::size_t size() const {
    return left_.load(std::memory_order_acquire) - done_.load(std::memory_order_acquire);
  }

 private:
  using Tasks = std::forward_list<std::function<void()>>;

  std::size_t room_;
  /// The last task that was done stays, since it leads to the next.
  Tasks tasks_ = Tasks(1);
  Tasks::iterator last_left_ = tasks_.begin();
  Tasks::iterator last_done_ = tasks_.begin();
  std::size_t freed_ = 0;
  std::atomic<std::size_t> left_{0};
  std::atomic<std::size_t> done_{0};
};

}  // namespace tallycast
