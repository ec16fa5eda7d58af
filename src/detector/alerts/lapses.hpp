// Remembers weaknesses that have passed. Most show for only a second, which a scrape would miss.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include "tallycast/node.hpp"

namespace tallycast::detector {

inline constexpr Duration kLapseKept = std::chrono::minutes(5);

struct Lapse {
  std::string_view cause;
  /// It left no rate at which a flood was sure to be flagged.
  bool blind = false;
  /// How long ago it last held.
  Duration age{};
};

class Lapses {
 public:
  /// A node that is still starting has promised nothing.
  void note(const NodeStatus& status, Time now) {
    if (status.ready) {
      for (const Weakness& weakness : status.weaknesses) {
        Time& last = last_[{weakness.cause, !weakness.unseen}];
        last = std::max(last, now);
      }
    }
  }

  [[nodiscard]] std::vector<Lapse> list(Time now) const {
    std::vector<Lapse> lapses;
    for (const auto& [kind, last] : last_) {
      if (now - last <= kLapseKept) {
        lapses.push_back({kind.first, kind.second, std::max(now - last, Duration{})});
      }
    }
    return lapses;
  }

 private:
  std::map<std::pair<std::string_view, bool>, Time> last_;
};

}  // namespace tallycast::detector
