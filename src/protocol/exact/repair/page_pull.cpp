#include "protocol/exact/repair/page_pull.hpp"

#include <algorithm>
#include <utility>

#include "protocol/base/timers.hpp"

namespace tallycast {
namespace {

constexpr double kLeastPages = 2;
/// What a socket can hold. A far node may have this many on their way for each timers::kAssumedRoundTrip.
constexpr double kMostPages = 1024;
/// For each page that arrives, and each that is lost with or without a queue.
constexpr double kFirstGrowth = 0.5;
constexpr double kGrowth = 0.125;
constexpr double kOverflowCost = 2;
constexpr double kLossCost = 0.5;
/// No lossy link loses as much. The servers or this node are overloaded, and more requests would keep them so.
constexpr double kHopelessShare = 0.75;
constexpr Duration kHopelessStep = std::chrono::milliseconds(10);
constexpr double kPagesRemembered = 256;
/// So a few answers end that, however long there were none.
constexpr double kMostLostShare = kHopelessShare + (8 / kPagesRemembered);
/// A far node needs most of the second in which totals converge for round trips. So it exceeds the least rate this many
/// times, up to a third of the pace of a multicast, unless its link has lately overflowed.
constexpr double kHaste = 3;
constexpr double kMostHastyRate = 2000;
constexpr Duration kOverflowRemembered = std::chrono::seconds(10);

/// False if the request is full.
bool add_to(std::vector<PageRun>& runs, std::uint32_t page) {
  if (runs.empty() || runs.back().first + runs.back().count != page) {
    if (runs.size() == PageRun::kMostInRequest) {
      return false;
    }
    runs.push_back({page, 0});
  }
  ++runs.back().count;
  return true;
}

}  // namespace

std::size_t PullPace::allowance(std::size_t awaited, Duration timeout, Time now) {
  const std::chrono::duration<double> round_trip = std::max(round_trip_.value_or(timeout), timers::kPullStep);
  const double least_rate = lost_share_ < kHopelessShare ? least_rate_ : 0;
  const double haste = now - overflowed_at_ > kOverflowRemembered ? kHaste : 1;
  window_ = std::max(
      {window_, least_rate * round_trip.count(), std::min(haste * least_rate, kMostHastyRate) * round_trip.count()});
  const double burst = std::max(1.0, window_ * (2 * timers::kPullStep) / round_trip);
  credit_ = std::min(credit_ + (window_ * (now - std::exchange(credited_, now)) / round_trip), burst + 1);
  // Lost pages are awaited until they time out, and a run of losses must not halt the least rate meanwhile.
  const std::chrono::duration<double> patience = 2 * this->timeout(timeout);
  const double room = std::max(window_, least_rate * patience.count()) - static_cast<double>(awaited);
  return static_cast<std::size_t>(std::max(0.0, std::min(credit_, room)));
}

Duration PullPace::step() const { return lost_share_ < kHopelessShare ? timers::kPullStep : kHopelessStep; }

Duration PullPace::timeout(Duration of_link) const {
  return std::max(of_link, round_trip_.value_or(Duration{}) * 5 / 4) + timers::kLeastTimeoutMargin;
}

void PullPace::sample(Duration round_trip, Time now) {
  round_trip_ = ((7 * round_trip_.value_or(round_trip)) + round_trip) / 8;
  quickest_.observe(round_trip, now);
  least_in_period_ = std::min(least_in_period_, round_trip);
  if (now - period_began_ >= std::max(*round_trip_, timers::kQueuePeriod)) {
    queue_ = std::exchange(least_in_period_, Duration::max()) - quickest_.least();
    period_began_ = now;
  }
}

void PullPace::on_arrived(Time asked) {
  answered_ = std::max(answered_, asked);
  lost_share_ -= lost_share_ / kPagesRemembered;
  // On a busy machine every answer waits, however few are asked for.
  if (queue_ <= timers::kMostQueueing || window_ < kFirstWindow / 4) {
    const double distance = round_trip_ ? 1.0 * quickest_.least() / timers::kAssumedRoundTrip : 0;
    window_ += starting_ ? kFirstGrowth : std::max(kGrowth, 1 / window_);
    window_ = std::min(window_, kMostPages * std::max(1.0, distance));
  }
}

void PullPace::on_lost(Time asked, Time now) {
  lost_share_ = std::min(lost_share_ + ((1 - lost_share_) / kPagesRemembered), kMostLostShare);
  if (answered_ + round_trip_.value_or(Duration{}) < asked) {
    back_off(now);
    return;
  }
  starting_ = starting_ && ++lost_ < window_ * kGrowth && queue_ <= timers::kHarmlessQueue;
  // One round trip's losses can be many times the window that would have fitted.
  if (asked > round_began_) {
    round_began_ = now;
    least_in_round_ = std::max(kLeastPages, window_ / 2);
    lost_in_round_ = 0;
  }
  overflowed_at_ = ++lost_in_round_ >= kFirstWindow * kGrowth ? now : overflowed_at_;
  window_ = std::max(std::min(least_in_round_, window_),
                     window_ - (queue_ > timers::kHarmlessQueue ? kOverflowCost : kLossCost));
}

void PullPace::back_off(Time now) {
  if (now - backed_off_ >= round_trip_.value_or(Duration{})) {
    backed_off_ = now;
    window_ = std::max(kLeastPages, window_ * 3 / 4);
  }
}

void PagePull::on_page(std::uint32_t page, Time now) {
  const auto found = std::ranges::find(asked_, page, &Page::index);
  unanswered_since_ = awaited_ > (found != asked_.end() ? 1U : 0U) ? now : kNever;
  if (found == asked_.end()) {
    return;
  }
  found->arrived = true;
  --awaited_;
  heard_ = now;
  pace_->on_arrived(found->asked);
  if (!found->again) {
    overtaker_took_ = std::min(now - found->asked, timers::kLongestRoundTrip);
    pace_->sample(overtaker_took_, now);
    overtaken_ = std::max(overtaken_, static_cast<std::size_t>(found - asked_.begin()));
  }
  for (; !asked_.empty() && asked_.front().arrived; asked_.pop_front()) {
    overtaken_ -= overtaken_ > 0 ? 1 : 0;
  }
}

Time PagePull::lost_at(Duration timeout) const {
  const Time asked = asked_.front().asked;
  return overtaken_ > 0 ? asked + overtaker_took_ + (2 * timers::kReordering)
                        : std::max(asked + pace_->timeout(timeout), heard_ + std::min(timeout, timers::kMostBackoff));
}

bool PagePull::expire(Duration timeout, Time now) {
  std::ptrdiff_t lost = 0;
  for (; !asked_.empty() && (asked_.front().arrived || now >= lost_at(timeout)); asked_.pop_front()) {
    if (!asked_.front().arrived) {
      wanted_.insert(wanted_.begin() + lost++, {asked_.front().index, true});
      --awaited_;
      pace_->on_lost(asked_.front().asked, now);
    }
    overtaken_ -= overtaken_ > 0 ? 1 : 0;
  }
  return lost > 0;
}

std::vector<PageRun> PagePull::next(const Has& has, Duration timeout, Time now) {
  std::vector<PageRun> runs;
  const std::size_t allowed = pace_->allowance(awaited_, timeout, now);
  // While many are on their way, a request for each one that arrives would double the datagrams.
  const bool is_worth_it =
      allowed >= std::min(wanted_.size(), awaited_ / 4) || now - asked_.back().asked >= timers::kPullStep;
  std::size_t count = 0;
  for (; !wanted_.empty() && is_worth_it && count < allowed; wanted_.pop_front()) {
    Page page = wanted_.front();
    if (has(page.index)) {
      continue;
    }
    if (!add_to(runs, page.index)) {
      break;
    }
    ++count;
    page.asked = now;
    asked_.push_back(page);
    unanswered_since_ = std::min(unanswered_since_, now);
  }
  awaited_ += count;
  pace_->spend(count + (wanted_.empty() ? add_spares(runs, allowed - count, timeout, now) : 0));
  return runs;
}

/// Each further loss of one of the last pages would cost a round trip, in which the pull has nothing else to ask for.
/// Losses come in runs, so the requests for one page are kept apart.
std::size_t PagePull::add_spares(std::vector<PageRun>& runs, std::size_t allowed, Duration timeout, Time now) {
  const Duration apart = std::max(timeout / 8, timers::kPullStep);
  std::size_t count = 0;
  for (Page& page : asked_) {
    if (count < allowed && page.may_have_spare() && now >= page.asked + ((page.spares + 1) * apart) &&
        add_to(runs, page.index)) {
      ++page.spares;
      ++count;
    }
  }
  return count;
}

Time PagePull::due(Duration timeout, Time now) const {
  const bool has_more = !wanted_.empty() || std::ranges::any_of(asked_, &Page::may_have_spare);
  return std::min(asked_.empty() ? kNever : lost_at(timeout), has_more ? now + pace_->step() : kNever);
}

}  // namespace tallycast
