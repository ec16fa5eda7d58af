// A rate limit.
#pragma once

#include <algorithm>

#include "protocol/machine/machine.hpp"

namespace tallycast {

/// A token bucket that starts full.
class Budget {
 public:
  Budget(double per_second, double burst) : per_second_(per_second), burst_(burst) {}

  /// Takes `amount` if it is there.
  bool spend(double amount, Time now) {
    earn(per_second_ * std::chrono::duration<double>(now - filled_at_).count());
    filled_at_ = now;
    if (tokens_ < amount) {
      return false;
    }
    tokens_ -= amount;
    return true;
  }
  void earn(double amount) { tokens_ = std::min(burst_, tokens_ + amount); }
  [[nodiscard]] double burst() const { return burst_; }

 private:
  double per_second_;
  double burst_;
  double tokens_ = 0;
  Time filled_at_ = kLongAgo;
};

}  // namespace tallycast
