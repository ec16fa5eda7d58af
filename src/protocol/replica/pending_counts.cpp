#include "protocol/replica/pending_counts.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace tallycast {
namespace {

/// While counts wait, one part in this many of the paced entries is the drain's.
constexpr std::size_t kDrainsShare = 4;
/// Keeps the sum of the stated cuts within its bound, though each is rounded up.
constexpr double kRoundingMargin = 0.999;

std::uint64_t on_wire(double figure) {
  return static_cast<std::uint64_t>(std::min(std::ceil(figure), static_cast<double>(Cut::kMost)));
}

}  // namespace

PendingCounts::Tick PendingCounts::cut(const Quota& quota, Time begin, Time end, std::size_t publishers) {
  held_since_ = held_.size() == 0 ? begin : held_since_;
  Tick tick{.held_since = held_since_, .paced = gathered_.entries().size(), .sampling = std::exchange(sampling_, 1)};
  const std::size_t light = quota.paced - std::min(held_.size(), (quota.paced + kDrainsShare - 1) / kDrainsShare);
  if (tick.paced > light) {
    const std::chrono::duration<double> span = std::max<Duration>(end - begin, std::chrono::microseconds(1));
    tick.paced = hold_back(quota.heavy, light, span.count(), publishers, tick.cut);
  }
  in_order_.clear();
  tick.live = gathered_.take();
  tick.holding = held_.size() > 0;
  tick.drained = held_.drain(quota.paced - tick.paced);
  tick.paced += tick.drained.size();
  return tick;
}

std::size_t PendingCounts::hold_back(std::size_t most_heavy, std::size_t light, double seconds, std::size_t publishers,
                                     Cut& cut) {
  const std::span<const Entry> entries = gathered_.entries();
  // Each publisher may leave out an equal part of the shortfall that a rate can bear.
  const auto bound = static_cast<float>(kRoundingMargin * kMostShortfall * seconds / static_cast<double>(publishers));
  weights_.resize(entries.size());
  std::ranges::transform(entries, weights_.begin(), [this](const Entry& entry) { return limits_.weight(entry); });
  for (const Key key : in_order_) {
    weights_[gathered_.position_of(key)] = std::numeric_limits<float>::infinity();
  }
  const auto heavy =
      static_cast<std::size_t>(std::ranges::count_if(weights_, [bound](float weight) { return weight > bound; }));
  const std::size_t unpaced = std::min(heavy, most_heavy);
  if (unpaced + light >= entries.size()) {
    return entries.size() - unpaced;
  }
  // Entries that tie with the first that has no room are held back with it.
  float level = std::numeric_limits<float>::max();
  if (unpaced + light > 0) {
    ranked_ = weights_;
    const auto first_without = ranked_.begin() + static_cast<std::ptrdiff_t>(unpaced + light);
    std::ranges::nth_element(ranked_, first_without, std::greater{});
    level = std::min(level, *first_without);
  }
  gathered_.split(lightest_, [&](std::size_t position) { return weights_[position] <= level; });
  held_.add(lightest_);

  Counts most;
  for (const Entry& entry : lightest_) {
    most = {std::max(most.bytes, entry.counts.bytes), std::max(most.packets, entry.counts.packets)};
  }
  cut = {on_wire(static_cast<double>(most.bytes) / seconds), on_wire(static_cast<double>(most.packets) / seconds),
         lightest_.empty() ? 0 : on_wire(1e9 * level / seconds)};
  const std::size_t live = gathered_.entries().size();
  return std::min(live - std::min(live, unpaced), light);
}

}  // namespace tallycast
