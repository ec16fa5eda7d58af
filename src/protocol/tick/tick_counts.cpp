#include "protocol/tick/tick_counts.hpp"

#include <algorithm>
#include <utility>

namespace tallycast {

void TickCounts::add(std::span<const Entry> entries, Period passed, Lanes lanes, const SumGroups& groups) {
  if (entries.empty()) {
    return;
  }
  if (runs_.empty() || runs_.back().passed != passed || runs_.back().lanes != lanes) {
    runs_.push_back({passed, lanes});
  }
  gathered_.add(entries);
  if (groups.size() > 0) {
    add_to_sums(entries, groups);
  }
  run_of_.resize(gathered_.adds().size(), static_cast<std::uint32_t>(runs_.size() - 1));
}

void TickCounts::add_to_sums(std::span<const Entry> entries, const SumGroups& groups) {
  sums_.resize(groups.size());
  for (const Entry& entry : entries) {
    for (const std::uint32_t sum : groups.of(entry.key)) {
      if (sums_[sum] == Counts{}) {
        touched_sums_.push_back(sum);
      }
      sums_[sum] += entry.counts;
    }
  }
  for (const std::uint32_t sum : touched_sums_) {
    gathered_.add({Key{keys_ + sum}, std::exchange(sums_[sum], {})});
  }
  touched_sums_.clear();
}

std::span<const Entry> TickCounts::finish(const BinGrid& grid) {
  const auto bins_back = [&grid](Time time) { return std::chrono::duration<float>(grid.newest_ends - time) / kBin; };
  for (Run& run : runs_) {
    run.newest = bins_back(run.passed.to);
    run.oldest = bins_back(run.passed.from);
  }
  open_bins_ = std::min(grid.open, kMostBins);
  return summed_ = gathered_.sum();
}

std::span<const TickCounts::Amount> TickCounts::split(std::size_t nth) {
  std::fill_n(bins_.begin(), std::exchange(used_bins_, 0), Amount{});
  const auto open = static_cast<float>(open_bins_);
  gathered_.for_each_add(nth, [&](std::uint32_t position) {
    const Counts& counts = gathered_.adds()[position].counts;
    const Run& run = runs_[run_of_[position]];
    const float length = run.oldest - run.newest;
    auto bin = static_cast<std::size_t>(std::min(run.newest, open));
    for (float from = run.newest; bin < open_bins_;) {
      const float to = std::min(run.oldest, static_cast<float>(bin + 1));
      const float share = length > 0 ? (to - from) / length : 1;
      bins_[bin].bytes += static_cast<float>(counts.bytes) * share;
      bins_[bin].packets += static_cast<float>(counts.packets) * share;
      used_bins_ = std::max(used_bins_, ++bin);
      from = to;
      if (to >= run.oldest) {
        break;
      }
    }
  });
  return std::span(bins_).first((used_bins_ + kBinsInSlice - 1) / kBinsInSlice * kBinsInSlice);
}

std::span<const Entry> TickCounts::of_keys() const {
  return {summed_.begin(), std::ranges::lower_bound(summed_, Key{keys_}, {}, &Entry::key)};
}

Counts TickCounts::total_since(Time since) const {
  Counts total;
  if (std::ranges::all_of(runs_, [since](const Run& run) { return run.passed.from >= since; })) {
    std::ranges::for_each(of_keys(), [&total](const Entry& entry) { total += entry.counts; });
    return total;
  }
  for (std::size_t position = 0; position < run_of_.size(); ++position) {
    const auto& [key, counts] = gathered_.adds()[position];
    const Period& passed = runs_[run_of_[position]].passed;
    if (raw(key) < keys_ && passed.from >= since) {
      total += counts;
    } else if (raw(key) < keys_ && passed.to > since) {
      const long double share = std::chrono::duration<long double>(passed.to - since) / (passed.to - passed.from);
      total += {static_cast<std::uint64_t>(share * counts.bytes), static_cast<std::uint64_t>(share * counts.packets)};
    }
  }
  return total == Counts{} ? Counts{.packets = 1} : total;
}

std::span<const Entry> TickCounts::take() {
  std::span<const Entry> taken = of_keys();
  if (std::ranges::count(runs_, Lanes::kFastOnly, &Run::lanes) > 0) {
    for (std::size_t position = 0; position < run_of_.size(); ++position) {
      if (const Entry& add = gathered_.adds()[position];
          runs_[run_of_[position]].lanes == Lanes::kBoth && raw(add.key) < keys_) {
        exact_.add(add);
      }
    }
    taken = exact_.take();
  }
  gathered_.clear();
  runs_.clear();
  run_of_.clear();
  summed_ = {};
  return taken;
}

}  // namespace tallycast
