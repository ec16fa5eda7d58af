#include "protocol/fast/lane/ways.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tallycast {
namespace {

/// Appends the best two.
void choose_ways(std::span<const FastSource> switches, Ways& ways, Time now) {
  const std::uint16_t fewest = fewest_missing(switches, now);
  const std::size_t full = std::min(ways.count + kWays, ways.switches.size());
  for (const int wanted : {3, 2, 1, 0}) {
    for (const FastSource& source : switches) {
      const int worth = source.missing == fewest ? 2 + (source.is_prompt(now) ? 1 : 0) : 1;
      if ((source.answers(now) ? worth : 0) == wanted && ways.count < full) {
        ways.switches.at(ways.count++) = source.node;
      }
    }
  }
}

RegionStatus status_of(std::span<const FastSource> switches, bool has_sums, Time now) {
  RegionStatus region{.cause = "no_switch"};
  for (const FastSource& source : switches) {
    if (source.clock.epoch() != Epoch{}) {
      region.round_trip = std::min(region.round_trip.value_or(Duration::max()), source.clock.round_trip());
      region.cause = source.answers(now) ? "no_meter" : region.cause;
    }
  }
  if (region.cause == "no_meter" && fewest_missing(switches, now) != kNoMeter) {
    region.heard = has_sums;
    region.cause = has_sums ? "" : "no_sums";
  }
  return region;
}

}  // namespace

void Ways::send(Network& network, std::span<const Buffer> frames) const {
  for (const NodeId through : std::span(switches).first(count)) {
    for (const Buffer& frame : frames) {
      network.send(through, frame);
    }
  }
  if (recent != nullptr && count > 0) {
    recent->keep(frames, now);
  }
}

std::uint16_t fewest_missing(std::span<const FastSource> switches, Time now) {
  std::uint16_t fewest = kNoMeter;
  for (const FastSource& source : switches) {
    fewest = source.answers(now) ? std::min(fewest, source.missing) : fewest;
  }
  return fewest;
}

bool SwitchWays::Contact::is_useful(const FastSource& source, Time now) const {
  const bool is_dead_end =
      !core.meters.empty() && (source.missing == kNoMeter || source.missing > fewest_missing(switches, now));
  return source.is_prompt(now) && !is_dead_end;
}

std::uint16_t SwitchWays::Contact::hearing(const FastSource& source, Role role, Time now) const {
  const std::size_t all = switches.size();
  // So many places on, in order of id.
  const auto beside = [&](const FastSource& one, std::size_t places) -> const FastSource& {
    const auto place = static_cast<std::size_t>(std::ranges::find(core.switches, one.node) - core.switches.begin());
    return *std::ranges::find(switches, core.switches[(place + places) % all], &FastSource::node);
  };
  const FastSource& own = role == Role::kReplica ? switches.front() : source;
  const bool has_other_side =
      role == Role::kReplica ? &beside(own, 1) == &switches[1 % all] : is_useful(beside(own, all - 1), now);
  const bool hears_neighbours = has_other_side && is_useful(own, now) && is_useful(beside(own, 1), now);
  const bool hears_all = std::ranges::all_of(switches, [now](const FastSource& one) { return one.answers(now); });
  return (hears_neighbours ? kHearsNeighbours : kNoFeed) | (hears_all ? kHearsAll : kNoFeed);
}

SwitchWays::SwitchWays(Context& context, Time now) : context_(&context) {
  const Places& places = context.places;
  switches_.reserve(context.cluster.switches.size());
  for (Core& core : cores_near(context)) {
    const std::size_t count = core.switches.size();
    const std::vector<std::uint16_t> order = places.order_from(core.region, Role::kSwitch, index_of(context.self));
    const Duration path = places.round_trip(places.region_of(context.self), core.region);
    for (const std::uint16_t index : std::span(order).first(count)) {
      switches_.push_back({node_id(Role::kSwitch, index), now + path});
    }
    cores_.push_back({std::move(core), std::span(switches_).last(count)});
  }
  const Core& home = cores_.front().core;
  for (std::size_t turn = 0; role_of(context.self) == Role::kAggregator && turn < home.switches.size(); ++turn) {
    const std::vector<std::uint16_t> order = places.order_from(home.region, Role::kSwitch, turn);
    pairs_.push_back({node_id(Role::kSwitch, order[0]), node_id(Role::kSwitch, order[1 % home.switches.size()])});
  }
  if (role_of(context.self) == Role::kReplica && has_spare_ways(context)) {
    recent_ = std::make_unique<RecentSignals>();
  }
  choose_ways(cores_.front().switches, ways_, now);
}

Time SwitchWays::review(Duration recovery, Time now) {
  const Time overdue = role_of(context_->self) == Role::kAggregator ? kNever : choose_cores(recovery, now);
  if (recent_) {
    review_ways(now);
  }
  return std::exchange(must_greet_, false) ? now : overdue;
}

Ways SwitchWays::ways(const CommonTime& common, Topic mark, Time now) const {
  return {ways_.switches, ways_.count, common, recent_.get(), now, mark, ways_.detour};
}

std::uint16_t SwitchWays::detour(Time now) const {
  const std::span<const FastSource> own = cores_.front().switches;
  std::uint32_t digest = 0;
  std::size_t working = 0;
  for (const NodeId way : std::span(ways_.switches).first(ways_.count)) {
    if (std::ranges::find(switches_, way, &FastSource::node)->works(now)) {
      const std::uint32_t mixed = (index_of(way) + 1U) * 0x9E37'79B1U;
      digest += mixed ^ (mixed >> 15U);
      ++working;
    }
  }
  return cores_used_ == 1 && working == std::min(own.size(), kWays) ? 0 : static_cast<std::uint16_t>(digest | 1U);
}

Time SwitchWays::choose_cores(Duration recovery, Time now) {
  for (std::size_t nth = 0; nth + 1 < cores_.size(); ++nth) {
    Contact& contact = cores_[nth];
    Time overdue = kLongAgo;
    for (const FastSource& source : contact.switches) {
      overdue = source.works(now) ? std::max(overdue, source.overdue()) : overdue;
    }
    // The answers may be in its own socket.
    if (overdue == kLongAgo && context_->backlogged && fewest_missing(contact.switches, now) != kNoMeter) {
      return kNever;
    }
    contact.failed = overdue == kLongAgo ? now : contact.failed;
    if (now - contact.failed > recovery) {
      cores_used_ = nth + 1;
      return overdue;
    }
    if (nth + 1 == cores_used_) {
      // The next is taken to work until its first answers are overdue, since signals cannot wait for those.
      Contact& next = cores_[cores_used_++];
      const Duration path = context_->places.round_trip(context_->self, next.switches.front().node) +
                            switches_.front().clock.round_trip();
      for (FastSource& source : next.switches) {
        source.heard = std::max(source.heard, now + std::max(path, source.clock.round_trip()) - timers::kFastBeat);
        source.asked = source.lapsed = kLongAgo;
        source.missing = 0;
      }
      next.failed = kLongAgo;
      must_greet_ = true;
      ++context_->metrics.switch_moves;
    }
  }
  return kNever;
}

void SwitchWays::review_ways(Time now) {
  const Ways before = std::exchange(ways_, {});
  for (const Contact& contact : std::span(cores_).first(cores_used_)) {
    if (ways_.count == 0 || fewest_missing(contact.switches, now) != kNoMeter) {
      choose_ways(contact.switches, ways_, now);
    }
  }
  ways_.detour = cores_.size() > 1 ? detour(now) : 0;
  const auto is_among = [](const Ways& ways, const FastSource& source) {
    return std::ranges::count(std::span(ways.switches).first(ways.count), source.node) > 0;
  };
  // A core that has just returned knows nothing of the time before, which only its stand-in has carried.
  const auto has_steady = [&](const auto& holds) {
    return std::ranges::any_of(cores_, [&](const Contact& contact) {
      return now - contact.failed > timers::kTooOld &&
             std::ranges::any_of(contact.switches, [&](const FastSource& one) { return holds(one) && one.works(now); });
    });
  };
  if (has_steady([&](const FastSource& one) { return is_among(before, one); })) {
    // A way that has yet to answer may prove dead too.
    const auto is_proved = [](const FastSource& one) { return one.owes_rises_from == kNever; };
    stranded_at_ = has_steady(is_proved) ? kNever : stranded_at_;
    return;
  }
  stranded_at_ = std::min(stranded_at_, now);
  for (FastSource& source : switches_) {
    if (is_among(ways_, source) && !is_among(before, source) && source.works(now)) {
      recent_->send_again(context_->network, source.node,
                          std::max(stranded_at_ - timers::kSentAgain, now - timers::kTooOld));
      source.owes_rises_from = now;
      must_greet_ = true;
    }
  }
}

void SwitchWays::send_to_all_meters(std::span<const Buffer> frames, Time now) const {
  for (const Contact& contact : cores_) {
    if (contact.core.meters.size() > 1 || contact.core.meters.front() != context_->self) {
      Ways ways;
      choose_ways(contact.switches, ways, now);
      ways.send(context_->network, frames);
    }
  }
}

std::vector<NodeId> SwitchWays::alternate_switches(std::size_t side, Time now) const {
  std::vector<NodeId> all;
  for (const FastSource& source : cores_.front().switches) {
    if (source.answers(now) || !hears_a_switch(now)) {
      all.push_back(source.node);
    }
  }
  std::ranges::sort(all);
  std::vector<NodeId> chosen;
  for (std::size_t index = side % 2; index < all.size(); index += 2) {
    chosen.push_back(all[index]);
  }
  // Of an odd number, the last and the first are a pair too.
  if (side % 2 == 1 && all.size() % 2 == 1) {
    chosen.push_back(all.back());
  }
  // Where sites decide the pairs, those need not be neighbours.
  for (const std::array<NodeId, kWays>& pair : pairs_) {
    const auto answers = [&all](NodeId node) { return std::ranges::binary_search(all, node); };
    if (std::ranges::all_of(pair, answers) && std::ranges::find_first_of(chosen, pair) == chosen.end()) {
      chosen.push_back(std::max(pair[0], pair[1]));
    }
  }
  return chosen;
}

bool SwitchWays::hears_a_switch(Time now) const {
  return std::ranges::any_of(std::span(cores_).first(cores_used_), [now](const Contact& contact) {
    return std::ranges::any_of(contact.switches, [now](const FastSource& source) { return source.answers(now); });
  });
}

void SwitchWays::add_status(NodeStatus& status, Time now, bool takes_signals,
                            const std::function<bool(NodeId)>& has_sums_of) const {
  if (!hears_a_switch(now)) {
    status.weaken("no_switch",
                  "No switch answers, so floods are not flagged here, and what enters here may not be seen. Check the "
                  "switches and the way to them.");
  }
  if (context_->places.regions() == 1) {
    return;
  }
  const bool greets_all = role_of(context_->self) == Role::kAggregator || takes_signals;
  for (const Contact& contact : std::span(cores_).first(greets_all ? cores_.size() : cores_used_)) {
    const bool has_sums = contact.core.meters.empty() || std::ranges::any_of(contact.core.meters, has_sums_of);
    status.regions.push_back(status_of(contact.switches, has_sums, now));
    status.regions.back().name = context_->places.name_of(contact.core.region);
  }
  const auto stand_in = std::ranges::find(status.regions, true, &RegionStatus::heard);
  if (cores_used_ > 1 && stand_in != status.regions.begin() && stand_in != status.regions.end()) {
    status.weaken("far_region",
                  fmt::format("No {} of {} answers, so flags come by way of {}, and later. Check those nodes.",
                              status.regions.front().cause == "no_meter" ? "aggregator" : "switch",
                              status.regions.front().name, stand_in->name),
                  Counts{});
  }
}

}  // namespace tallycast
