#include "detector/inputs/ipfix/ipfix_senders.hpp"

#include <absl/hash/hash.h>

#include <algorithm>
#include <chrono>
#include <iterator>
#include <ranges>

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

FlowSenders::Kin first_kin(const FlowSenders::Name& name) {
  return static_cast<FlowSenders::Kin>(absl::HashOf(name.address.high, name.address.low, name.session));
}

}  // namespace

bool FlowSenders::One::was_busy(Time now) const {
  return steady >= kEnoughToJudge && traffic.overdue(now - traffic.quiet_for(now) + std::chrono::minutes(1)) &&
         traffic.quiet_for(now) < kPartRemembered;
}

FlowSenders::Kin FlowSenders::kin_of(const Name& name) const {
  const auto found = all_.find({name.address, name.session});
  return found != all_.end() ? found->second.kin : first_kin(name);
}

void FlowSenders::note(const Name& name, std::optional<Kin> copied, Duration patience, Time now) {
  traffic_.beat(now);
  if (all_.size() == kMostSenders && !all_.contains({name.address, name.session})) {
    return;
  }
  One& one = all_[{name.address, name.session}];
  if (!one.traffic.beaten()) {
    one.began = newest_ = now;
    one.kin = first_kin(name);
  }
  if (copied) {
    one.copied = newest_ = now;
    one.kin = *copied;
  }
  one.steady = has_paused(one.traffic, patience, now) ? 0 : one.steady + 1;
  one.traffic.beat(now);
  one.name = name;
}

void FlowSenders::sweep(const Address& address, Duration patience, Time now) {
  const auto is_replaced = [&](const One& old) {
    const Time since = now - old.traffic.quiet_for(now) - kSuccessorOverlaps;
    if (newest_ < since) {
      return false;
    }
    One* successor = nullptr;
    for (One& other : std::views::values(all_)) {
      if (has_paused(other.traffic, patience, now)) {
        continue;
      }
      if (other.kin == old.kin && std::max(other.copied, old.copied) >= since) {
        return true;
      }
      successor = successor == nullptr && other.began >= since ? &other : successor;
    }
    return successor != nullptr && std::exchange(successor->began, std::nullopt);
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
