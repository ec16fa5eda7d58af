// Noticing an exporter that seems to keep its samples for longer than its stated hold.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <optional>
#include <utility>

#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Such an exporter pauses and then sends a rush, again and again. Traffic that comes in pulses looks the same, so this
/// is only reported, and changes no date.
class HoldCheck {
 public:
  /// For each datagram that has flow samples. If they contradict `hold`, gives the least that they would allow.
  std::optional<Duration> add(Time sent, std::size_t samples, Duration hold) {
    const Duration pause = sent - std::exchange(sent_, std::max(sent, sent_.value_or(sent))).value_or(sent);
    if (sent <= rush_ends_ || pause <= hold + (hold / kPausePerRush) + kTimerJitter) {
      (sent <= rush_ends_ ? rushed_ : others_) += samples;
      return std::nullopt;
    }
    rushes_ = rushed_ >= kLeastRush && 2 * rushed_ >= others_ ? rushes_ + 1 : 0;
    // This datagram's own samples reach back over the pause, so they are not part of the rush.
    rushed_ = others_ = 0;
    rush_ends_ = sent + std::max(pause / kPausePerRush, kShortestRush);
    const Duration needed = std::exchange(pause_, pause);
    return rushes_ >= kTellingRushes ? std::optional(needed) : std::nullopt;
  }

 private:
  static constexpr Duration kTimerJitter = std::chrono::milliseconds(20);
  static constexpr Duration kShortestRush = std::chrono::milliseconds(5);
  static constexpr int kPausePerRush = 8;
  /// Fewer samples come together by chance.
  static constexpr std::size_t kLeastRush = 16;
  static constexpr unsigned kTellingRushes = 3;

  std::optional<Time> sent_;
  /// The latest pause, and the samples since: those that came soon after it, and the rest.
  Duration pause_{};
  Time rush_ends_;
  std::size_t rushed_ = 0;
  std::size_t others_ = 0;
  /// In a row.
  unsigned rushes_ = 0;
};

}  // namespace tallycast::detector
