// Bounds how many calls of one kind are at work together.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "detector/http/http.hpp"

namespace tallycast::detector {

/// What it gives, or the error that it throws.
HttpResponse response_of(const std::function<HttpResponse()>& work);

/// Usable from any thread.
class Turns {
 public:
  /// Calls that go one at a time all run on one thread. The heap keeps freed memory for the threads that took it, so
  /// each then reuses that of the last.
  explicit Turns(unsigned at_once, Duration patience = std::chrono::seconds(5))
      : is_serial_(at_once == 1), patience_(patience), free_(at_once) {}

  /// Throws HttpError if its turn does not come within its patience.
  HttpResponse take(const std::function<HttpResponse()>& work);

 private:
  void serve(const std::stop_token& stop);

  bool is_serial_;
  Duration patience_;
  std::mutex mutex_;
  std::condition_variable freed_;
  unsigned free_;
  std::condition_variable_any given_;
  std::packaged_task<HttpResponse()> next_;
  std::jthread thread_;
};

}  // namespace tallycast::detector
