// Starts, updates and ends alerts.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "detector/detect/alert.hpp"
#include "detector/detect/track.hpp"

namespace tallycast::detect {

class AlertBook {
 public:
  AlertBook(Duration window, std::function<Freshness()> freshness, std::function<void(const Alert&)> on_alert)
      : window_(window), freshness_(std::move(freshness)), on_alert_(std::move(on_alert)) {}

  void start(Track& track, const Peak& peak, Time now);
  /// For a track with an alert: takes the fullest window of a period of the given length that has just ended.
  void review(Track& track, const Peak& peak, Duration period, Time now);

  [[nodiscard]] const std::deque<Alert>& ended() const { return ended_; }
  [[nodiscard]] std::uint64_t started() const { return started_; }
  [[nodiscard]] std::uint64_t active() const { return active_; }

 private:
  /// Asks at most once for each instant, however many alerts need it.
  const Freshness& freshness(Time now);
  void end(Track& track, Time now);

  Duration window_;
  std::function<Freshness()> freshness_;
  std::function<void(const Alert&)> on_alert_;
  std::optional<Time> asked_at_;
  Freshness answer_;
  std::deque<Alert> ended_;
  std::uint64_t started_ = 0;
  std::uint64_t active_ = 0;
};

}  // namespace tallycast::detect
