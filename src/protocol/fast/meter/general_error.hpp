// What a meter does while the clocks of many ingresses are a little unsure.
#pragma once

#include <algorithm>
#include <span>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/signal/signal.hpp"
#include "protocol/machine/machine.hpp"

namespace tallycast::rates {

/// An unsure ingress usually counts for little, so that the others can count whole. Where paths jitter, most are
/// unsure, and that would hide floods of several times the limit. The meter then takes every clock to be wrong by
/// kError, and all that are no worse count for four fifths.
class GeneralError {
 public:
  static constexpr Duration kError = kGeneralClockError;

  /// In each round, with the errors of the ingresses that are heard.
  void review(std::span<const Duration> errors, Time now) {
    const Duration worst = errors.empty() ? Duration{} : std::ranges::max(errors);
    const bool may_help = worst > 2 * kMostClockError;
    score_ = std::clamp(score_ + (may_help && gain_of(errors, worst) > 0 ? kGain : -1), 0, kMostScore);
    from_ = may_help && score_ >= kLeastScore ? std::min(from_, now + kMargin) : kNever;
  }

  /// Whether traffic of that date is taken to be wrong by kError. `worst` is the error of any ingress.
  bool cover(Time date, Duration error, Duration worst) {
    if (error <= kMostClockError || worst <= 2 * kMostClockError) {
      return from_ != kNever || date <= favoured_until_ + kMargin;
    }
    const bool is_favoured = error <= kError && date >= from_;
    favoured_until_ = std::max(favoured_until_, is_favoured ? date : kLongAgo);
    return is_favoured;
  }

 private:
  /// Of a window of 20 ms, as in Sector.
  static constexpr double kWeight = 22.0 / 28;
  /// No window may hold both traffic that counts whole and traffic that counts for more than usual. One that is longer
  /// than this is not harmed by kError.
  static constexpr Duration kMargin = std::chrono::milliseconds(50);
  /// It begins after 400 ms, so the errors that follow an outage do not start it. While any clock is
  /// unsure, it outlasts a second without gain.
  static constexpr int kGain = 4;
  static constexpr int kLeastScore = 8 * kGain;
  static constexpr int kMostScore = kLeastScore + 20;

  /// By how much more all ingresses together would count.
  static double gain_of(std::span<const Duration> errors, Duration worst) {
    double gain = 0;
    for (const Duration error : errors) {
      const double usual = error <= kMostClockError ? 1 : 1.0 * kMostClockError / worst;
      gain += error <= kError ? kWeight - usual : 0;
    }
    return gain;
  }

  int score_ = 0;
  /// The first date that may count for more than usual, or kNever while this is not in force, and the last that has.
  Time from_ = kNever;
  Time favoured_until_ = kLongAgo;
};

}  // namespace tallycast::rates
