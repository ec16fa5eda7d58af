// A meter's latest rises, for the replicas that come to its switches from ones that have died.
#pragma once

#include <algorithm>
#include <deque>
#include <ranges>

#include "protocol/base/fast_timers.hpp"
#include "protocol/machine/machine.hpp"
#include "tallycast/rates.hpp"

namespace tallycast {

/// A switch keeps no frames, so it asks its meters for these. The next list would bring them too, but a list later.
class PastRises {
 public:
  void keep(const RateReport& report, Time now) {
    if (report.coverage || report.survey || report.present) {
      return;
    }
    const auto first = report.peaks | std::views::take(kMostPeaks);
    kept_.push_back({now,
                     {.variable = report.variable,
                      .limit = report.limit,
                      .digest = report.digest,
                      .age = report.age,
                      .peaks = {first.begin(), first.end()}}});
    for (peaks_ += first.size(); peaks_ > kMostPeaks || now - kept_.front().made > timers::kTooOld; kept_.pop_front()) {
      peaks_ -= kept_.front().report.peaks.size();
    }
  }
  /// A whole region asks within one beat, and each answer wakes every replica. So answers are a pause apart.
  void ask(Time now) { due_ = std::min(due_, std::max(now, answered_ + kPause)); }
  /// Gives `send` the reports, if they are due. Returns when to call it again.
  Time poll(Time now, const auto& send) {
    if (now >= due_) {
      due_ = kNever;
      answered_ = now;
      for (auto [made, report] : kept_) {
        report.age = report.age ? std::optional(*report.age + (now - made)) : std::nullopt;
        if (now - made <= timers::kTooOld) {
          send(report);
        }
      }
    }
    return due_;
  }

 private:
  /// The rest of a carpet waits for the list.
  static constexpr std::size_t kMostPeaks = 256;
  static constexpr Duration kPause = std::chrono::milliseconds(15);

  struct Kept {
    Time made;
    RateReport report;
  };

  std::deque<Kept> kept_;
  std::size_t peaks_ = 0;
  Time due_ = kNever;
  Time answered_ = kLongAgo;
};

}  // namespace tallycast
