#include "protocol/replica/pending_counts.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace tallycast {
namespace {

/// While counts wait, the drain may take all but one part in this many of the paced entries. Light entries that are
/// held back in its place merge with what waits, so there is less to send in all.
constexpr std::size_t kLightShare = 4;
/// A tick with fewer keys than this, beyond its quota, is cheap enough to gather whole.
constexpr std::size_t kGatheredAnyway = 512;
/// Keeps the sum of the stated cuts within its bound, though each is rounded up.
constexpr double kRoundingMargin = 0.999;

std::uint64_t on_wire(double figure) {
  return static_cast<std::uint64_t>(std::min(std::ceil(figure), static_cast<double>(Cut::kMost)));
}

}  // namespace

void PendingCounts::prepare(const Quota& quota, Duration span, std::size_t publishers) {
  seconds_ = std::chrono::duration<double>(std::max<Duration>(span, std::chrono::microseconds(1))).count();
  // Each publisher may leave out an equal part of the shortfall that a rate can bear.
  bound_ = static_cast<float>(kRoundingMargin * kMostShortfall * seconds_ / static_cast<double>(publishers));
  gathers_freely_ = quota.heavy == 0 ? 0 : kGatheredAnyway + quota.paced;
}

void PendingCounts::add(std::span<const Entry> entries) {
  std::size_t next = 0;
  for (; next < entries.size() && gathered_.entries().size() < gathers_freely_; ++next) {
    gathered_.add(entries[next]);
  }
  entries = entries.subspan(next);
  if (gathers_freely_ == 0) {
    held_.add(entries);
    return;
  }
  // The cells of one batch are fetched while it is being filtered.
  auto& light = filtered_;
  for (; !entries.empty(); entries = entries.subspan(std::min(entries.size(), light.size()))) {
    std::size_t count = 0;
    filter_.sort(
        entries.first(std::min(entries.size(), light.size())), limits_, bound_ / 2,
        [&](const Entry& entry) {
          held_.prefetch(entry.key);
          light[count++] = entry;
        },
        [this](const Entry& entry) { gathered_.add(entry); });
    held_.add(std::span(light).first(count));
  }
}

PendingCounts::Tick PendingCounts::cut(const Quota& quota, Time begin) {
  gathers_freely_ = SIZE_MAX;
  LightFilter::Passed lacking = filter_.reset();
  Tick tick{.held_since = std::min(held_since_, begin),
            .paced = gathered_.entries().size(),
            .sampling = std::exchange(sampling_, 1)};
  const std::size_t light = quota.paced - std::min(held_.size(), quota.paced - (quota.paced / kLightShare));
  if (tick.paced > light) {
    tick.paced = hold_back(quota.heavy, light, lacking);
  }
  in_order_.clear();
  tick.cut = {on_wire(static_cast<double>(lacking.counts.bytes) / seconds_),
              on_wire(static_cast<double>(lacking.counts.packets) / seconds_),
              on_wire(1e9 * lacking.weight / seconds_)};
  tick.live = gathered_.take();
  tick.holding = held_.size() > 0;
  tick.drained = held_.drain(quota.paced - tick.paced);
  tick.paced += tick.drained.size();
  held_since_ = held_.size() > 0 ? tick.held_since : kNever;
  return tick;
}

std::size_t PendingCounts::hold_back(std::size_t most_heavy, std::size_t light, LightFilter::Passed& lacking) {
  const std::span<const Entry> entries = gathered_.entries();
  const float bound = bound_ - lacking.weight;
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
  Counts most;
  for (const Entry& entry : lightest_) {
    most = {std::max(most.bytes, entry.counts.bytes), std::max(most.packets, entry.counts.packets)};
  }
  lacking.counts += most;
  lacking.weight += lightest_.empty() ? 0 : level;
  held_.add(lightest_);
  const std::size_t live = gathered_.entries().size();
  return std::min(live - std::min(live, unpaced), light);
}

}  // namespace tallycast
