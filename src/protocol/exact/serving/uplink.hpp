// How many pages of rollups a witness's link has room for, beside its multicasts.
#pragma once

#include <cstddef>
#include <optional>

#include "protocol/machine/budget.hpp"

namespace tallycast {

/// Each replica may ask for a whole stream's worth of pages, so together they can fill any link. The next multicast is
/// then lost there, and all must fetch that one too. The switch's echoes show when that begins.
class Uplink {
 public:
  /// For each page that goes to a switch, and each echo.
  void on_sent() { ++sent_; }
  void on_echo() { ++echoed_; }
  /// More echoes are missing than resends can make up for.
  void on_loss(Time now) { lost_at_ = now; }
  /// A rollup has ended, and its echoes are in. So many of its pages belong to the ordinary stream.
  void review(std::size_t pages, Time now);
  /// The share of pages that had no echo, by the last review.
  [[nodiscard]] double loss() const { return loss_; }
  /// Whether one more page may go to one replica.
  bool may_serve(Time now);
  /// Some link has lately been too small, so multicasts should leave evenly, and not in full trains.
  [[nodiscard]] bool is_strained() const { return limit_.has_value(); }
  /// How long a whole rollup of so many pages, which is being sent, may take.
  Duration span_of_whole(std::size_t pages, Time now);

 private:
  /// Random loss looks like a full link, and only a trial shows that it has ended. So the limit rests while nothing is
  /// lost. On a link that is too small, the next loss brings it back at once.
  [[nodiscard]] bool is_resting(Time now) const;

  std::optional<Budget> limit_;
  double pages_per_s_ = 0;
  Time overflowed_at_ = kLongAgo;
  Time lost_at_ = kLongAgo;
  double loss_ = 0;
  /// Since the limit began. So much is lost whatever it serves.
  double least_loss_ = 0;
  /// Since the last review.
  Time began_ = kLongAgo;
  double pages_ = 0;
  double sent_ = 0;
  double echoed_ = 0;
  double served_ = 0;
  bool wants_more_ = false;
};

}  // namespace tallycast
