// The latest starts and ends of alerts, numbered, for clients that follow them.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "detector/alerts/alert.hpp"

namespace tallycast::detector {

/// For one thread at a time, but for end(). It keeps nothing until it has been read once.
class AlertFeed {
 public:
  static constexpr std::size_t kEventsKept = 4096;

  struct Events {
    std::vector<Alert> alerts;
    /// The number of the event after those.
    std::uint64_t next = 0;
    /// Some before them are no longer kept.
    bool has_gap = false;
  };

  /// For each alert that has started, grown or ended.
  void note(const Alert& alert) {
    const bool is_new = alert.id > std::exchange(latest_id_, std::max(latest_id_, alert.id));
    if (is_followed_ && (is_new || !alert.active())) {
      if (events_.size() == kEventsKept) {
        events_.pop_front();
      }
      events_.push_back(alert);
      ++end_;
    }
  }

  /// Up to `most` events from that number on, or none if there is no number.
  Events read(std::optional<std::uint64_t> from, std::size_t most) {
    is_followed_ = true;
    const std::uint64_t oldest = end_ - events_.size();
    const std::uint64_t first = std::clamp(from.value_or(end_), oldest, end());
    const std::uint64_t next = std::min(first + most, end());
    const auto at = [&](std::uint64_t number) {
      return events_.begin() + static_cast<std::ptrdiff_t>(number - oldest);
    };
    return {{at(first), at(next)}, next, from.value_or(first) != first};
  }
  [[nodiscard]] std::uint64_t end() const { return end_; }

 private:
  bool is_followed_ = false;
  std::uint64_t latest_id_ = 0;
  std::deque<Alert> events_;
  std::atomic<std::uint64_t> end_ = 0;
};

}  // namespace tallycast::detector
