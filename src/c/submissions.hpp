// The publishes for which a C program does not wait.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <span>
#include <thread>

#include "c/bell.hpp"
#include "tallycast/replica.hpp"
#include "tallycast/tallycast.h"

namespace tallycast::c {

/// Its own thread, which the first of them starts, waits for the outcomes and makes events of them.
class Submissions {
 public:
  /// The bell must outlive it.
  explicit Submissions(Bell& bell) : bell_(&bell) {}

  /// Calls `publish`, unless too many outcomes have not been taken. False if it does not, or if that is refused at
  /// once. Otherwise `event` gets the outcome.
  [[nodiscard]] bool submit(const std::function<std::future<PublishResult>()>& publish, const tallycast_event& event);
  /// Writes events to the front of `room`, and takes those places off it.
  void take(std::span<tallycast_event>& room);

 private:
  struct Pending {
    std::shared_future<PublishResult> result;
    tallycast_event event;
  };

  void run(const std::stop_token& stop);

  Bell* bell_;
  std::atomic<std::size_t> untaken_{0};
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  /// A call passes from one list to the next, which takes no memory.
  std::list<Pending> new_;
  std::list<Pending> settled_;
  std::jthread thread_;
};

tallycast_result result_of(Outcome outcome);

}  // namespace tallycast::c
