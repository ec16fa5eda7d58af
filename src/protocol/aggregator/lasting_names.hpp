// Makes a list of missing publishers describe an aggregator's totals, which are behind its ledger.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

#include "protocol/state/machine.hpp"

namespace tallycast {

/// The ledger stops naming a publisher when its late counts are stamped. The totals have them only once they are saved.
class LastingNames {
 public:
  /// `named` is the ledger's sorted list. Returns it with those that left it after `summed`, the time before which all
  /// that was stamped is in the totals.
  std::vector<std::uint16_t> update(const std::vector<std::uint16_t>& named, Time summed, Time now) {
    for (auto& [publisher, left_at] : left_at_) {
      left_at = std::min(left_at, now);
    }
    for (const std::uint16_t publisher : named) {
      left_at_[publisher] = kNever;
    }
    std::erase_if(left_at_, [summed](const auto& one) { return one.second <= summed; });
    std::vector<std::uint16_t> names(left_at_.size());
    std::ranges::transform(left_at_, names.begin(), [](const auto& one) { return one.first; });
    return names;
  }

 private:
  std::map<std::uint16_t, Time> left_at_;
};

}  // namespace tallycast
