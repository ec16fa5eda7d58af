#include "detector/proof/filter_choice.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "detector/proof/findings.hpp"

namespace tallycast::detector {
namespace {

constexpr Duration kLeastPatience = std::chrono::seconds(1);
/// An estimate that is still within its noise after so many times the patience is taken as it is.
constexpr int kMostPatiences = 4;
/// A kind that is over the limit by less than this is not worth waiting for, since it may as well be the clients.
constexpr double kMarginOfEstimate = 1.05;
constexpr double kDeviationsOfEstimate = 3;
constexpr std::size_t kMostPackets = 1024;
constexpr std::size_t kMostSummed = 64;
/// A kind with less than this share of the limit may be the victim's clients alone.
constexpr double kShareOfLiveKind = 0.1;
/// Fewer samples than this may all be of the victim's clients.
constexpr std::size_t kSamplesForKind = 8;

/// The rules that would drop a packet, from the narrowest to the blackhole. They may repeat.
using Ladder = std::array<TrafficKind, FilterChoice::kRungs>;

Ladder ladder_of(const Sample& packet) {
  const TrafficKind kind = TrafficKind::of(packet.fields);
  if (!kind.can_match(packet.destination().family)) {
    return {};
  }
  // An attacker can change the destination port at will, so it is named only where the source port cannot be.
  const auto& [protocol, source, flags, fragment, destination] = kind;
  const TrafficKind from_port{.protocol = protocol,
                              .source_port = source,
                              .fragment = fragment,
                              .destination_port = source ? std::nullopt : destination};
  const TrafficKind to_port =
      destination ? TrafficKind{.protocol = protocol, .destination_port = destination} : from_port;
  const TrafficKind any_port{.protocol = protocol};
  const auto with_flags = [&](TrafficKind rule) {
    rule.tcp_flags = kind.tcp_flags;
    return kind.tcp_flags ? rule : from_port;
  };
  return {{with_flags(from_port), with_flags(to_port), with_flags(any_port), from_port, to_port, any_port, {}}};
}

struct SampledPacket {
  Span span;
  Ladder ladder;
};

std::vector<SampledPacket> parsed(std::span<const Sample> samples) {
  std::vector<SampledPacket> packets;
  for (const Sample& sample : samples) {
    packets.push_back({Span::of(sample), ladder_of(sample)});
  }
  return packets;
}

std::vector<std::pair<TrafficKind, SampledLoad>> heaviest_first(const std::map<TrafficKind, SampledLoad>& sums,
                                                                const Rate& limit) {
  std::vector<std::pair<TrafficKind, SampledLoad>> loads(sums.begin(), sums.end());
  std::ranges::stable_sort(loads, std::greater(), [&](const auto& it) { return it.second.seconds_at(limit); });
  loads.resize(std::min(loads.size(), kMostSummed));
  return loads;
}

/// What each rule on one rung would drop of the packets that `counts` is true of, heaviest first.
std::vector<std::pair<TrafficKind, SampledLoad>> loads_on(std::size_t rung, std::span<const SampledPacket> packets,
                                                          const Rate& limit, const auto& counts) {
  std::map<TrafficKind, SampledLoad> sums;
  for (const SampledPacket& packet : packets) {
    if (counts(packet)) {
      sums[packet.ladder.at(rung)] += packet.span.load;
    }
  }
  return heaviest_first(sums, limit);
}

/// Whether the rule's traffic passes the allowance even without that of the heaviest narrower rules.
bool is_needed(std::size_t rung, const TrafficKind& rule, std::vector<SampledPacket> packets,
               const Allowance& allowance) {
  std::erase_if(packets, [&](const SampledPacket& packet) { return packet.ladder.at(rung) != rule; });
  std::set<TrafficKind> narrower;
  // With less traffic the proof needs a longer stretch, in which other rules may be the heaviest. Each choice is tried
  // by itself, since together they may be more rules than a victim can have.
  for (std::set<std::set<TrafficKind>> tried; tried.insert(narrower).second;) {
    SampleEvidence left;
    for (const SampledPacket& packet : packets) {
      if (std::ranges::none_of(packet.ladder, [&](const TrafficKind& it) { return narrower.contains(it); })) {
        left.add(packet.span, allowance.grain());
      }
    }
    const std::optional<Time> since = left.proof_since(allowance);
    if (!since) {
      return false;
    }
    narrower.clear();
    for (std::size_t lower = 0; lower < rung; ++lower) {
      const auto loads = loads_on(lower, packets, allowance.limit, [&](const SampledPacket& packet) {
        return packet.span.begin >= *since && packet.ladder.at(lower) != rule;
      });
      for (std::size_t i = 0; i < std::min(loads.size(), kMostFilters); ++i) {
        narrower.insert(loads[i].first);
      }
    }
  }
  return true;
}

std::optional<TrafficKind> proved_rule(const std::vector<SampledPacket>& packets, const Allowance& allowance) {
  for (std::size_t rung = 0; rung < FilterChoice::kRungs; ++rung) {
    for (const auto& [rule, load] :
         loads_on(rung, packets, allowance.limit, [](const SampledPacket&) { return true; })) {
      if (load.surprise(allowance.limit, allowance.period) > 0 && is_needed(rung, rule, packets, allowance)) {
        return rule;
      }
    }
  }
  return std::nullopt;
}

/// The narrowest rule for over half of the traffic that passed twice the allowance, which is more than clients send.
std::optional<TrafficKind> majority_rule(std::span<const SampledPacket> packets, const SampleEvidence& all,
                                         const Allowance& allowance) {
  const std::optional<Time> since = all.proof_since({allowance.limit * 2, allowance.period});
  if (!since) {
    return std::nullopt;
  }
  const auto is_of_proof = [&](const SampledPacket& packet) { return packet.span.begin >= *since; };
  const auto whole = loads_on(FilterChoice::kRungs - 1, packets, allowance.limit, is_of_proof);
  for (std::size_t rung = 0; rung < FilterChoice::kRungs && !whole.empty(); ++rung) {
    const auto [rule, load] = loads_on(rung, packets, allowance.limit, is_of_proof).front();
    if (2 * load.seconds_at(allowance.limit) > whole.front().second.seconds_at(allowance.limit)) {
      return rule;
    }
  }
  return std::nullopt;
}

}  // namespace

FilterChoice::FilterChoice(const Allowance& allowance, std::span<const Sample> packets, Time now)
    : allowance_(allowance), patience_(std::max(allowance.period, kLeastPatience) + usual_interval(packets)) {
  std::ranges::for_each(packets, [this](const Sample& packet) { hear(packet); });
  rest_proved_ = now;
}

// Where there is only one kind, the proof of the ban is that of its rule.
std::optional<TrafficKind> FilterChoice::sole_rule() const {
  const auto narrowest_rule = [](const Sample& packet) { return ladder_of(packet).front(); };
  const bool is_sole = is_open() && !packets_.empty() &&
                       std::ranges::adjacent_find(packets_, std::not_equal_to(), narrowest_rule) == packets_.end();
  return is_sole ? std::optional(narrowest_rule(packets_.front())) : std::nullopt;
}

void FilterChoice::hear(const Sample& packet) {
  const TrafficKind kind = TrafficKind::of(packet.fields);
  if (is_blackhole_) {
    return;
  }
  if (const auto rule = std::ranges::find_if(filters_, [&](const TrafficKind& it) { return it.covers(kind); });
      rule != filters_.end()) {
    note_dropped(*rule, Span::of(packet));
    return;
  }
  rest_.add(Span::of(packet), allowance_.grain());
  packets_.push_back(packet);
  thin(packets_, kMostPackets, allowance_.limit);
  if (!rest_proved_) {
    return;
  }
  for (std::size_t rung = 0; const TrafficKind& rule : ladder_of(packet)) {
    std::map<TrafficKind, SampledLoad>& sums = since_proof_.at(rung++);
    sums[rule] += SampledLoad::of(packet);
    if (sums.size() > 2 * kMostSummed) {
      const auto heaviest = heaviest_first(sums, allowance_.limit);
      sums = {heaviest.begin(), heaviest.end()};
    }
  }
}

void FilterChoice::note_dropped(const TrafficKind& rule, const Span& packet) {
  Span& lately = dropped_.try_emplace(rule, Span{packet.end}).first->second;
  if (packet.end - lately.begin > patience_) {
    lately = {packet.end};
  }
  lately.load += packet.load;
  const double least = kShareOfLiveKind * std::chrono::duration<double>(allowance_.period).count();
  if (!seen_.contains(rule) || lately.load.seconds_at(allowance_.limit) > least) {
    seen_[rule] = std::max(seen_[rule], packet.end + lag_of(packet));
  }
}

void FilterChoice::drop(const TrafficKind& rule) {
  filters_ = joined_filters(filters_.empty() ? std::vector{rule} : filters_, std::vector(rule.protocol ? 1 : 0, rule));
  is_blackhole_ = filters_.empty();
  rest_ = {};
  last_resort_.reset();
  rest_proved_.reset();
  since_proof_ = {};
  std::ranges::for_each(std::exchange(packets_, {}), [this](const Sample& packet) { hear(packet); });
}

std::optional<TrafficKind> FilterChoice::estimated_rule(Time now) const {
  // After a short flood, clients that are near the limit keep the victim's from seeming over for a good while.
  SampleEvidence later = rest_;
  later.forget(*rest_proved_ + patience_ * 3 / 4);
  if (now - *rest_proved_ < patience_ || packets_.empty() ||
      !later.proof_since({allowance_.limit, allowance_.period / 4})) {
    return std::nullopt;
  }
  const bool is_final = now - *rest_proved_ > kMostPatiences * patience_;
  const double deviations = is_final ? 0 : kDeviationsOfEstimate;
  const std::chrono::duration<double> length = std::ranges::max(packets_, {}, &Sample::time).time - *rest_proved_;
  const auto times_limit = [&](const SampledLoad& load) { return load.seconds_at(allowance_.limit) / length.count(); };
  for (const std::map<TrafficKind, SampledLoad>& sums : since_proof_) {
    const auto loads = heaviest_first(sums, allowance_.limit);
    if (!loads.empty() && times_limit(loads[0].second.moved_by(deviations)) > kMarginOfEstimate) {
      return times_limit(loads[0].second.moved_by(-deviations)) > 1 ? std::optional(loads[0].first) : std::nullopt;
    }
  }
  return std::nullopt;
}

void FilterChoice::review(Time now, Duration linger) {
  if (const std::optional<TrafficKind> rule = sole_rule();
      rule && (packets_.size() >= kSamplesForKind || now - *rest_proved_ >= kMostPatiences * patience_)) {
    drop(*rule);
  }
  end_rules(now - std::max(linger, 2 * patience_));
  std::erase_if(dropped_, [this](const auto& it) { return !seen_.contains(it.first); });
  std::erase_if(packets_, [&](const Sample& packet) { return packet.time < now - kMostPatiences * patience_; });
  rest_.trim(allowance_, now);
  while (is_open() || rest_.proof_since(allowance_)) {
    rest_proved_ = rest_proved_.value_or(now);
    const std::vector<SampledPacket> packets = parsed(packets_);
    std::optional<TrafficKind> rule = proved_rule(packets, allowance_);
    rule = rule ? rule : estimated_rule(now);
    if (!rule) {
      const std::optional<TrafficKind> majority = majority_rule(packets, rest_, allowance_);
      last_resort_ = majority ? majority : last_resort_;
      return;
    }
    drop(*rule);
  }
  rest_proved_.reset();
  since_proof_ = {};
}

// A wider rule takes the times of those that it has replaced.
void FilterChoice::end_rules(Time since) {
  Time last = Time::min();
  for (const auto& [kind, time] : std::exchange(seen_, {})) {
    for (const TrafficKind& filter : filters_) {
      if (filter.covers(kind)) {
        Time& own = seen_.try_emplace(filter, time).first->second;
        own = std::max(own, time);
        last = std::max(last, time);
      }
    }
  }
  since = std::min(since, last);
  std::erase_if(filters_, [&](const TrafficKind& it) { return seen_.contains(it) && seen_.at(it) < since; });
  std::erase_if(seen_, [&](const auto& it) { return it.second < since; });
}

void FilterChoice::conclude() {
  if (const std::optional<TrafficKind> rule = last_resort_ ? last_resort_ : sole_rule()) {
    drop(*rule);
  }
}

}  // namespace tallycast::detector
