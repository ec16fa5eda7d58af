// The thread that keeps the book of alerts while they are many.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "runtime/os/descriptor.hpp"

namespace tallycast::detector {

/// An ordinary thread, so it gets only the time that the flags and the ticks leave.
class AlertKeeper {
 public:
  explicit AlertKeeper(std::function<void()> work);

  /// It never waits. The work is done soon, or at once if it `is_urgent`.
  void wake(bool is_urgent);

 private:
  void run(const std::function<void()>& work, const std::stop_token& stop);

  std::atomic<bool> is_wanted_ = false;
  Descriptor urged_;
  std::jthread thread_;
};

}  // namespace tallycast::detector
