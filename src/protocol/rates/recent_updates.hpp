// When the traffic of the latest updates passed, so that recalled entries can be placed in time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "tallycast/observer.hpp"

namespace tallycast::rates {

class RecentUpdates {
 public:
  void add(const AppliedUpdate& update) {
    latest_end_ = std::max(latest_end_, update.end);
    // Field by field: a row built on the stack and then copied would stall on reading it back.
    Row& row = ring_[count_++ % kKept];
    row.begin = update.begin;
    row.end = update.end;
    row.unseen_from = update.unseen_from;
    row.latest_end = latest_end_;
    row.sampling = update.sampling;
    row.publisher = update.id.publisher;
    __builtin_prefetch(&ring_[(count_ + 8) % kKept], 1);
  }
  [[nodiscard]] Time latest_end() const { return latest_end_; }
  void clear() { count_ = 0; }

  /// How many of the latest updates must be searched to find all traffic after `time`.
  [[nodiscard]] std::size_t count_since(Time time) const {
    const std::size_t kept = std::min(count_, kKept);
    std::size_t count = 0;
    for (std::size_t step = kKept; step > 0; step /= 2) {
      count += count + step <= kept && row(count + step - 1).latest_end > time ? step : 0;
    }
    return count;
  }

  /// Without its entries. The newest is at distance 0.
  [[nodiscard]] AppliedUpdate at(std::size_t distance) const {
    const Row& found = row(distance);
    return {.id = {found.publisher},
            .begin = found.begin,
            .end = found.end,
            .unseen_from = found.unseen_from,
            .sampling = found.sampling};
  }

 private:
  static constexpr std::size_t kKept = 32'768;

  struct Row {
    Time begin;
    Time end;
    Time unseen_from;
    /// Of this update and all before it.
    Time latest_end;
    std::uint32_t sampling = 1;
    std::uint16_t publisher = 0;
  };

  [[nodiscard]] const Row& row(std::size_t distance) const { return ring_[(count_ - 1 - distance) % kKept]; }

  std::vector<Row> ring_{kKept};
  std::size_t count_ = 0;
  Time latest_end_ = Time::min();
};

}  // namespace tallycast::rates
