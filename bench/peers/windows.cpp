#include "windows.hpp"

#include <algorithm>

namespace tallycast::peers {

// A tick and a window together must leave some lanes for ticks that come late.
Windows::Windows(const bench::Detection& detect, std::uint32_t keys)
    : window_(detect.window),
      step_(std::max(detect.window, bench::kTick) / 4),
      limit_(static_cast<float>(bench::gbps_to_bytes_per_s(detect.threshold_gbps) * bench::to_seconds(window_))),
      cells_(keys, Touch::kNow) {
  advance(kLanes);
}

void Windows::advance(std::uint32_t newest) {
  newest_ = newest;
  for (std::uint32_t age = 0; age <= kLanes; ++age) {
    for (std::uint32_t back = 0; back < kLanes; ++back) {
      kept_.at(age).at((newest - back) % kLanes) = back >= age ? 1 : 0;
    }
  }
}

void Windows::add(const Columns& entries, bench::Interval passed, std::vector<Key>& over) {
  constexpr std::size_t kAhead = 16;
  if (const auto newest = static_cast<std::uint32_t>((passed.end + window_) / step_); newest > newest_) {
    advance(newest);
  }
  Lanes shares{};
  for (std::uint32_t window = newest_ - kLanes + 1; window <= newest_; ++window) {
    const Duration inside = std::min(passed.end, window * step_) - std::max(passed.begin, (window * step_) - window_);
    if (inside > Duration{}) {
      shares.at(window % kLanes) = static_cast<float>(bench::to_ms(inside) / bench::to_ms(passed.end - passed.begin));
    }
  }
  for (std::size_t i = 0; i < std::min(kAhead, entries.size); ++i) {
    __builtin_prefetch(&cells_[entries.keys[i]], 1);
  }
  for (std::size_t i = 0; i < entries.size; ++i) {
    __builtin_prefetch(&cells_[entries.keys[std::min(i + kAhead, entries.size - 1)]], 1);
    Cell& cell = cells_[entries.keys[i]];
    const Lanes kept = kept_[std::min(newest_ - cell.newest, kLanes)];
    const auto bytes = static_cast<float>(entries.counts_at(i).bytes);
    const float limit = limit_;
    int passes = 0;
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      cell.bytes[lane] = (cell.bytes[lane] * kept[lane]) + (bytes * shares[lane]);
      passes |= cell.bytes[lane] > limit ? 1 : 0;
    }
    cell.newest = newest_;
    if (passes != 0) {
      over.push_back(Key{entries.keys[i]});
    }
  }
}

}  // namespace tallycast::peers
