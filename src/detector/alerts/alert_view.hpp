// A copy of the alerts, for threads other than the one that judges.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "detector/alerts/alert.hpp"

namespace tallycast::detect {

inline constexpr std::size_t kEndedAlertsKept = 1000;

struct AlertView {
  /// By id.
  std::map<std::uint64_t, Alert> active;
  /// In the order that they ended.
  std::deque<Alert> ended;

  /// For an alert that has started, changed or ended.
  void note(Alert alert) {
    if (alert.active()) {
      const std::uint64_t id = alert.id;
      active.insert_or_assign(active.end(), id, std::move(alert));
      return;
    }
    active.erase(alert.id);
    if (ended.size() == kEndedAlertsKept) {
      ended.pop_front();
    }
    ended.push_back(std::move(alert));
  }
};

}  // namespace tallycast::detect
