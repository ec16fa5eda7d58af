// Keeps some keys' totals where a polling loop can read them.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <thread>
#include <vector>

#include "c/key_news.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::c {

/// Its own thread reads the keys again and again, so only that waits for a lock or a witness.
class KeyFollower {
 public:
  struct Total {
    Counts counts;
    /// It holds every update that was saved before this. Time{} if nothing is proved.
    Time complete_to;
    bool was_fresh = false;
  };

  /// Throws Error for keys that cannot be read. The replica and the news must outlive it.
  KeyFollower(const Variable& variable, std::vector<Key> keys, Duration interval, Duration max_age, KeyNews& news);

  [[nodiscard]] std::size_t size() const { return keys_.size(); }
  /// Empty before the first answer. It waits for no thread, not even for one that stands still halfway.
  [[nodiscard]] std::optional<Total> peek(std::size_t nth) const {
    while (true) {
      const std::uint64_t answers = answers_;
      const Answer& answer = kept_[answers % 2];
      const Total total{{answer.totals[nth].bytes, answer.totals[nth].packets}, answer.complete_to, answer.was_fresh};
      if (answers_ == answers) {
        return answers == 0 ? std::nullopt : std::optional(total);
      }
    }
  }

 private:
  struct SharedCounts {
    std::atomic<std::uint64_t> bytes;
    std::atomic<std::uint64_t> packets;
  };
  struct Answer {
    std::vector<SharedCounts> totals;
    std::atomic<Time> complete_to;
    std::atomic<bool> was_fresh;
  };

  void run(Duration interval, Duration max_age, const std::stop_token& stop);
  void keep(const Reading& reading);

  Variable variable_;
  std::vector<Key> keys_;
  KeyNews* news_;
  /// Each is written beside the last, and then counted.
  std::array<Answer, 2> kept_;
  std::atomic<std::uint64_t> answers_{0};
  std::condition_variable_any stopped_;
  std::jthread thread_;
};

}  // namespace tallycast::c
