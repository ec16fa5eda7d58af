#include "detector/inputs/ipfix/ipfix_senders.hpp"

#include <algorithm>
#include <chrono>
#include <iterator>

#include "detector/inputs/sequence_numbers.hpp"

namespace tallycast::detector {
namespace {

/// As many as 16 addresses can have domains.
constexpr std::size_t kMostSenders = 16'384;
/// A sender's last datagrams may come after its successor's first.
constexpr Duration kSuccessorOverlaps = std::chrono::seconds(1);

bool has_paused(const Pulse& traffic, Duration patience, Time now) {
  return traffic.overdue(now) && traffic.quiet_for(now) > patience;
}

}  // namespace

bool FlowSenders::One::was_busy(Time now) const {
  return steady >= kEnoughToJudge && traffic.overdue(now - traffic.quiet_for(now) + std::chrono::minutes(1)) &&
         traffic.quiet_for(now) < kPartRemembered;
}

void FlowSenders::note(const Name& name, bool is_copy, Duration patience, Time now) {
  traffic_.beat(now);
  if (all_.size() == kMostSenders && !all_.contains({name.address, name.session})) {
    return;
  }
  One& one = all_[{name.address, name.session}];
  if (is_copy || !one.traffic.beaten()) {
    one.began = newest_ = now;
  }
  one.steady = is_copy || has_paused(one.traffic, patience, now) ? 0 : one.steady + 1;
  one.traffic.beat(now);
  one.name = name;
}

void FlowSenders::sweep(const Address& address, Duration patience, Time now) {
  const auto is_replaced = [&](const One& old) {
    const Time since = now - old.traffic.quiet_for(now) - kSuccessorOverlaps;
    const auto next =
        newest_ < since ? all_.end()
                        : std::ranges::find_if(
                              all_,
                              [&](const auto& entry) {
                                return entry.second.began >= since && !has_paused(entry.second.traffic, patience, now);
                              });
    return next != all_.end() && std::exchange(next->second.began, std::nullopt);
  };
  for (auto next = all_.lower_bound({address, 0}); next != all_.end() && next->first.first == address;) {
    const One& one = next->second;
    // One with rare flows is kept while it learns their pace, or each of its datagrams would pass for a successor.
    const bool is_gone = has_paused(one.traffic, patience, now) &&
                         (one.was_busy(now) ? is_replaced(one) : one.traffic.quiet_for(now) > std::chrono::minutes(10));
    next = is_gone ? all_.erase(next) : std::next(next);
  }
}

std::optional<FlowSenders::Name> FlowSenders::stopped(const Address& address, Duration patience, Time now) const {
  for (auto next = all_.lower_bound({address, 0}); next != all_.end() && next->first.first == address; ++next) {
    const One& one = next->second;
    if (has_paused(one.traffic, patience, now) && one.was_busy(now) && !has_paused(traffic_, patience, now)) {
      return one.name;
    }
  }
  return std::nullopt;
}

}  // namespace tallycast::detector
