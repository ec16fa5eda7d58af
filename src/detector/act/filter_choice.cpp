#include "detector/act/filter_choice.hpp"

#include <algorithm>
#include <chrono>
#include <ranges>

namespace tallycast::act {
namespace {

using ingest::Sample;

/// A kind that is over the limit has shown it after this many periods, and this long.
constexpr int kPeriodsToShow = 2;
constexpr Duration kLeastWait = std::chrono::seconds(1);
constexpr std::size_t kMostCandidates = 16;

}  // namespace

FilterChoice::FilterChoice(const Allowance& allowance, std::span<const Sample> packets, Time now)
    : allowance_(allowance), rest_(evidence_in(packets, std::nullopt)), rest_proved_(now) {}

bool FilterChoice::counts_for(const std::optional<TrafficKind>& candidate, const TrafficKind& packet) const {
  const auto has_it = [&](const TrafficKind& kind) { return kind.covers(packet); };
  const auto is_narrower = [&](const TrafficKind& kind) {
    return kind != *candidate && candidate->covers(kind) && has_it(kind);
  };
  return std::ranges::none_of(filters_, has_it) &&
         (!candidate || (has_it(*candidate) && std::ranges::none_of(std::views::keys(candidates_), is_narrower)));
}

void FilterChoice::add(Evidence& evidence, const Sample& packet) const {
  evidence.add({std::min(packet.since, packet.time), packet.time, Load::of(packet)}, allowance_.grain());
}

Evidence FilterChoice::evidence_in(std::span<const Sample> packets, const std::optional<TrafficKind>& kind) const {
  Evidence evidence;
  for (const Sample& packet : packets) {
    if (counts_for(kind, TrafficKind::of(packet.captured()))) {
      add(evidence, packet);
    }
  }
  return evidence;
}

void FilterChoice::hear(const Sample& packet) {
  const TrafficKind kind = TrafficKind::of(packet.captured());
  if (is_blackhole_ || !counts_for(std::nullopt, kind)) {
    return;
  }
  add(rest_, packet);
  for (auto& [candidate, evidence] : candidates_) {
    if (counts_for(candidate, kind)) {
      add(evidence, packet);
    }
  }
}

void FilterChoice::follow_rest(Time now) {
  // Until the first rule, the rest is the victim's whole flood, which the inquiry follows.
  if (!filters_.empty() && rest_.follow(allowance_, rest_flood_)) {
    rest_proved_ = rest_proved_.value_or(now);
  } else if (rest_flood_ && rest_.has_calmed(*rest_flood_, allowance_.limit, now)) {
    rest_flood_.reset();
    rest_proved_.reset();
  }
  rest_.trim(allowance_, now);
  for (Evidence& evidence : std::views::values(candidates_)) {
    evidence.trim(allowance_, now);
  }
}

void FilterChoice::drop(const TrafficKind& kind, std::span<const Sample> packets) {
  filters_.push_back(kind);
  std::erase_if(candidates_, [&](const auto& other) { return kind.covers(other.first); });
  rest_ = evidence_in(packets, std::nullopt);
  rest_flood_.reset();
  rest_proved_.reset();
}

void FilterChoice::review(std::span<const Sample> packets, Time now) {
  const Proposal proposal = propose(filters_, flood_in(packets, allowance_.limit), allowance_.limit);
  if (candidates_.size() + proposal.kinds.size() > kMostCandidates) {
    std::erase_if(candidates_, [&](const auto& it) { return std::ranges::count(proposal.kinds, it.first) == 0; });
  }
  for (const TrafficKind& kind : proposal.kinds) {
    if (!candidates_.contains(kind)) {
      candidates_.emplace(kind, evidence_in(packets, kind));
    }
  }
  largest_ = proposal.kinds.empty() ? largest_ : proposal.kinds.front();
  follow_rest(now);
  for (const TrafficKind& kind : proposal.kinds) {
    const auto candidate = candidates_.find(kind);
    if (rest_proved_ && candidate != candidates_.end() &&
        ((proposal.is_whole && filters_.empty()) || candidate->second.seems_to_pass(allowance_))) {
      drop(kind, packets);
      follow_rest(now);
    }
  }
  const Time over_until = rest_flood_ ? rest_flood_->last_over : now;
  if (rest_proved_ && ((proposal.kinds.empty() && !proposal.suffices) ||
                       over_until - *rest_proved_ > std::max(kPeriodsToShow * allowance_.period, kLeastWait))) {
    is_blackhole_ = true;
    filters_.clear();
  }
}

}  // namespace tallycast::act
