// What a meter's rates may lack, and for how long that matters.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "protocol/machine/machine.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// Traffic leaves each stage counted or doubted, and in no third way. A stage that can bound what any one key has lost
/// adds that to the shortfall. One that cannot doubts the ingress, at that date. Either stays here for as long as the
/// traffic would have stayed in a window.
class Doubts {
 public:
  /// As in Table.
  void set_windows(std::span<const Duration> windows) { windows_.assign(windows.begin(), windows.end()); }

  /// In each round, with the world's health.
  void note(const SignalHealth& health);
  /// In each round. Returns the most that any window which ends now may lack.
  float note_shortfall(float shortfall, Time now);
  /// Gives a list the doubts of its time, and calls those ingresses silent whose gaps are still in a window.
  void add_to(RateCoverage& coverage) const;

 private:
  /// The shortfalls of all rounds up to then, each times its length in seconds.
  struct Total {
    Time at;
    double lacked = 0;
  };

  std::vector<Duration> windows_;
  /// By ingress: the last time from which traffic may be missing.
  std::vector<Time> doubted_to_;
  Time latest_onset_ = kLongAgo;
  /// Oldest first.
  std::deque<Total> totals_;
};

}  // namespace tallycast::rates
