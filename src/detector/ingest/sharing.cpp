#include "detector/ingest/sharing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallycast::ingest {
namespace {

using namespace std::chrono_literals;

/// Longer than two rounds of asking who holds which prints.
constexpr Duration kYieldLasts = 1500ms;
static_assert(kYieldLasts <= kHoldLasts, "a holder must not count on after the actor has taken it for dead");
constexpr Duration kStretchOfPrints = 250ms;
/// A holder's twin begins to count about this long after the holder's own turn has run out.
constexpr Duration kTakeover = 1s;
/// Two replicas find each other within half of this.
constexpr Duration kLongestDoubt = 3s;
constexpr Duration kTwinRemembered = 1min;
/// A port is shown for this long after a sample, and a loss for as long.
constexpr Duration kShown = 3s;
/// A holder may lose a datagram or two of a port that it has.
constexpr unsigned kLeftOfOwnPort = 3;
constexpr std::size_t kMostPorts = 4096;
/// With ports, the prints of all exporters stay under this many, and so within the limit on a call's body.
constexpr std::size_t kMostPrints = 16'384;

}  // namespace

Sharing::Turn Sharing::take(std::uint64_t source, Print print, Time arrival, Time now) {
  if (ports_.size() == kMostPorts && !ports_.contains(source)) {
    ports_.clear();
  }
  Port& port = ports_[source];
  const bool is_new_pull = std::exchange(port.sampled, now) != now;
  // Its prints would crowd out those that the holder has.
  if (port.is_own) {
    return Turn::kOwn;
  }
  if (print != 0) {
    keep_print(print, now);
  }
  if (now < yields_until_) {
    port.left += is_new_pull ? 1 : 0;
    port.left_since = port.left_since.value_or(now);
    return Turn::kOthers;
  }
  // The replica may have been paused in the middle of the pull, and a pause is no time in which to find a twin.
  if (const Time latest = std::max(now, arrival); is_shared_ && latest >= settled_until_) {
    // Nor does time alone show that a holder is gone.
    const bool waits = holder_ || std::chrono::abs(now - arrival) > kTakeover;
    const Time since = waits ? latest : doubted_since_.value_or(latest);
    is_shared_ = latest - since < kLongestDoubt;
    is_unsettled_ = !is_shared_;
    doubted_since_ = is_shared_ ? std::optional(since) : std::nullopt;
  }
  if (!doubted_since_) {
    return Turn::kOwn;
  }
  return came_while_away(arrival, now) ? Turn::kOthers : Turn::kInDoubt;
}

// What waited in the socket during a pause has been counted by a twin, if one ran when the pause began.
bool Sharing::came_while_away(Time arrival, Time now) const {
  const Time twin_counts_from = settled_until_ + (yields_until_ == settled_until_ ? Duration{} : kTakeover);
  return settled_until_ != kLongAgo && settled_until_ - twin_seen_ < 2 * kYieldLasts && arrival > twin_counts_from &&
         std::chrono::abs(now - arrival) > kStretchOfPrints;
}

void Sharing::keep_print(Print print, Time now) {
  if (now >= stretch_ends_) {
    stretch_ends_ = now + kStretchOfPrints;
    std::ranges::rotate(prints_, prints_.end() - 1);
    prints_.front() = print;
  }
  prints_.front() = std::min(prints_.front(), print);
}

// It has 40 bits, which keeps a call short.
Print Sharing::print_of(std::uint64_t source) const { return ((name_ ^ source) * 0x9E3779B97F4A7C15) >> 24U; }

void Sharing::add_prints(Time now, Shown& shown) const {
  std::vector<Print>& prints = shown.prints;
  std::ranges::copy_if(prints_, std::back_inserter(prints), [](Print print) { return print != 0; });
  // One that misses its holder may be about to take over.
  if (holder_ && !unheld_since_) {
    shown.left.insert(prints_.begin(), prints_.end());
  }
  if (is_shared_ && prints.size() + ports_.size() < kMostPrints) {
    // The name says that the list of ports is whole.
    prints.push_back(name_);
    for (const auto& [source, port] : ports_) {
      if (now - port.sampled < kShown) {
        prints.push_back(print_of(source));
      }
    }
  }
}

void Sharing::hear(const Standing& standing, Time asked) {
  if (standing.silent) {
    carry_on(*standing.silent, asked);
    return;
  }
  is_unsettled_ = false;
  for (const Print print : prints_) {
    const auto found = standing.held.find(print);
    if (found != standing.held.end()) {
      holder_ = found->second;
      yields_until_ = asked + kYieldLasts;
      unheld_since_.reset();
    }
    twin_seen_ = found != standing.held.end() || standing.followed.contains(print) ? asked : twin_seen_;
  }
  bool is_settled = twin_seen_ == asked || asked < settled_until_;
  if (holder_ && yields_until_ != asked + kYieldLasts) {
    is_settled = miss_holder(asked);
    holder_ = is_settled ? std::nullopt : holder_;
  }
  if (is_settled) {
    settled_until_ = asked + kYieldLasts;
    is_shared_ = asked - twin_seen_ < kTwinRemembered;
    doubted_since_.reset();
  }
  judge_ports(standing.held, asked);
}

// The holder may be late, or calling another actor, so one answer without it says little.
bool Sharing::miss_holder(Time asked) {
  unheld_since_ = unheld_since_.value_or(asked);
  return asked - *unheld_since_ >= kHoldLasts;
}

// With no actor, the holder is taken to go on counting for as long as it runs.
void Sharing::carry_on(const std::vector<std::uint16_t>& silent, Time asked) {
  if (holder_ && std::ranges::count(silent, *holder_) == 0) {
    twin_seen_ = asked;
    unheld_since_.reset();
    settled_until_ = yields_until_ = asked + kYieldLasts;
    is_shared_ = true;
    doubted_since_.reset();
  } else if (holder_ && miss_holder(asked)) {
    is_shared_ = false;
    doubted_since_.reset();
  }
  judge_ports({}, asked);
}

void Sharing::judge_ports(const Holders& held, Time asked) {
  for (auto& [source, port] : ports_) {
    const bool is_listed = held.contains(name_) && asked - port.sampled < kShown;
    if (held.contains(print_of(source)) || (asked >= yields_until_ && !port.is_own)) {
      port = {.sampled = port.sampled};
    } else if (port.left_since && asked - *port.left_since > (is_listed ? kHoldLasts : kShown)) {
      lost_at_ = asked;
      port.left_since.reset();
      port.is_own = is_listed && port.left >= kLeftOfOwnPort;
    }
  }
}

void Sharing::add_troubles(const std::string& name, Time now, std::vector<Trouble>& troubles) const {
  if (doubted_since_ && now - *doubted_since_ < kLongestDoubt) {
    troubles.push_back({"sflow_shared", name +
                                            " may be sending to two replicas. Until it is settled which one counts "
                                            "its samples, they raise no alert here. Send them to one replica only."});
  } else if (is_unsettled_) {
    troubles.push_back(
        {"sflow_shared",
         name + " may be sending to two replicas, and no actor has said which one counts its samples, so both may. "
                "Check that an actor runs and can be reached, and send them to one replica only."});
  } else if (now - lost_at_ < kShown) {
    troubles.push_back(
        {"sflow_shared",
         fmt::format("{} has samples that were left to another replica, which may not have "
                     "got them. Check that an actor runs, and send all of its ports to one replica only.",
                     name)});
  }
  if (now < yields_until_) {
    troubles.push_back(
        {"", fmt::format("{} sends the same samples to replica {}, which counts them. Send them to one replica only.",
                         name, holder_.value_or(0))});
  }
}

}  // namespace tallycast::ingest
