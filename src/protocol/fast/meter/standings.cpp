#include "protocol/fast/meter/standings.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/fast/meter/survey.hpp"
#include "protocol/fast/meter/tally.hpp"

namespace tallycast::rates {
namespace {

using namespace std::chrono_literals;

/// At each round, so that the loss is that of about the last two seconds.
constexpr double kFramesLostKept = 0.975;
/// An idle meter makes so few frames that the loss of one says little. So this many more count as having come.
constexpr double kFramesAssumed = 50;
/// A reload reaches the meters one by one.
constexpr Duration kPatienceWithLimits = 1500ms;
/// A region's survey comes every second. A smaller one replaces it only after the first of these.
constexpr Duration kSurveyIsNew = 900ms;
constexpr Duration kSurveyIsOld = 2500ms;

void include(SomeReplicas& all, const SomeReplicas& some) {
  all.count += some.count;
  all.named.insert(all.named.end(), some.named.begin(), some.named.end());
  std::ranges::sort(all.named);
}

void include(SignalHealth& all, const SignalHealth& some) {
  for (const auto list : {&SignalHealth::silent, &SignalHealth::late, &SignalHealth::unsure, &SignalHealth::lossy,
                          &SignalHealth::misnamed, &SignalHealth::coarse, &SignalHealth::untimed, &SignalHealth::blind,
                          &SignalHealth::doubted}) {
    include(all.*list, some.*list);
  }
  for (const auto time :
       {&SignalHealth::delay, &SignalHealth::longest_gap, &SignalHealth::clock_error, &SignalHealth::interval}) {
    all.*time = std::max(all.*time, some.*time);
  }
  all.loss = std::max(all.loss, some.loss);
  all.differing |= some.differing;
  all.doubted_to = std::max(all.doubted_to, some.doubted_to);
}

/// Adds the word of a meter that hears other ingresses of the same region, if it does.
void join(Reception::Review& all, Reception::Review more) {
  const auto in_both = [&](SomeReplicas SignalHealth::* some) {
    SomeReplicas both;
    std::ranges::set_intersection((all.health.*some).named, (more.health.*some).named, std::back_inserter(both.named));
    both.count = static_cast<std::uint16_t>(both.named.size());
    return both;
  };
  if (in_both(&SignalHealth::blind).count == all.health.blind.named.size()) {
    return;
  }
  for (const auto some : {&SignalHealth::silent, &SignalHealth::blind, &SignalHealth::doubted}) {
    all.health.*some = in_both(some);
    more.health.*some = {};
  }
  include(all.health, more.health);
  all.current_to = std::min(all.current_to, more.current_to);
  all.shortfall += more.shortfall;
  all.mean_loss = std::max(all.mean_loss, more.mean_loss);
  all.lossy.insert(all.lossy.end(), more.lossy.begin(), more.lossy.end());
  all.is_full = all.is_full || more.is_full;
  std::ranges::transform(all.by_clock, more.by_clock, all.by_clock.begin(), std::plus<>());
}

}  // namespace

bool Standings::admit(const SumsFrame& frame, Duration age, const SignalArrival& arrival) {
  Source& source = sources_[arrival.publisher];
  const Time made = arrival.now - age;
  const bool is_new_run = frame.began_us != source.began_us || frame.number + kFramesKept <= source.number;
  if (is_new_run && made <= source.made) {
    return false;
  }
  if (!is_new_run && frame.number <= source.number) {
    const bool is_new = !source.seen[frame.number % kFramesKept];
    source.seen[frame.number % kFramesKept] = true;
    source.lost = std::max(source.lost - (is_new ? 1 : 0), 0.0);
    return is_new;
  }
  const std::uint64_t skipped = is_new_run ? kFramesKept : frame.number - source.number - 1;
  for (std::uint64_t back = 0; back <= std::min<std::uint64_t>(skipped, kFramesKept); ++back) {
    source.seen[(frame.number - back) % kFramesKept] = false;
  }
  source.seen[frame.number % kFramesKept] = true;
  // A longer absence has been reported as a lack of its regions, and says nothing of how lossy the path is.
  const Duration away = made - std::exchange(source.made, made);
  const auto lost = static_cast<double>(is_new_run || away > timers::kFastSilence ? 0 : skipped);
  source.expected += lost + 1;
  source.lost += lost;
  // One frame is no gap, since a sum that matters goes in several.
  if (skipped > 1 && away > RegionTally::kSweep && away <= timers::kLatenessShown) {
    source.doubt(away, arrival.now);
  }
  if (const Duration delay = age - (*map_)[arrival.region].path; delay > timers::kLateSignal) {
    source.late.note(delay, arrival.now);
  }
  has_newcomer_ =
      has_newcomer_ || (is_new_run && std::cmp_less(frame.made.time_us - frame.began_us, timers::kTooOld / 1us));
  source.began_us = frame.began_us;
  source.number = frame.number;
  return true;
}

void Standings::note(RegionId region, Reception::Review review, bool agrees, const SignalArrival& arrival) {
  Word& word = sources_[arrival.publisher].words[region];
  word = {std::move(review), arrival.now, agrees ? arrival.now : std::min(word.agreed, arrival.now)};
}

void Standings::note(RegionId region, RateSurvey survey, Time now) {
  RegionalSurvey& kept = surveys_[region];
  if (now - kept.heard > kSurveyIsNew || survey.all_keys.bits_per_s >= kept.survey.all_keys.bits_per_s) {
    kept = {std::move(survey), now};
  }
}

Reception::Review Standings::as_received(const Source& source, RegionId region, Time now) const {
  const Word& word = source.words.at(region);
  Reception::Review review = word.review;
  SignalHealth& health = review.health;
  const double loss = source.lost / (source.expected + kFramesAssumed);
  review.mean_loss += static_cast<float>(loss);
  health.loss = std::min(health.loss + loss, 1.0);
  if (source.late.worst(now) > Duration{} || source.gap.worst(now) > Duration{}) {
    health.late = (*map_)[region].members;
    health.delay = std::max(health.delay, source.late.worst(now));
    health.longest_gap = std::max(health.longest_gap, source.gap.worst(now));
  }
  if (now - source.doubted_to <= timers::kFastSilence) {
    health.doubted = (*map_)[region].members;
    health.doubted_to = std::max(health.doubted_to, source.doubted_to);
  }
  review.misdated = source.misdated.worst(now);
  health.differing = word.heard - word.agreed > kPatienceWithLimits ? std::uint64_t{1} << region : 0;
  // The last sums of that time had yet to leave.
  review.current_to = std::max(review.current_to.value_or(kLongAgo) - RegionTally::kSweep, now - timers::kTooOld);
  return review;
}

Reception::Review Standings::best_of(RegionId region, const Reception::Review& own, Time now) {
  const auto rank = [](const Reception::Review& one) {
    return std::tuple(one.heard() > 0 && !one.is_detour, one.heard(), one.health.differing == 0,
                      one.health.longest_gap == Duration{}, one.health.late.count == 0, one.current_to);
  };
  std::vector<Reception::Review> words{own};
  for (const auto& [aggregator, source] : sources_) {
    if (const auto word = source.words.find(region);
        word != source.words.end() && now - word->second.heard <= timers::kFastSilence) {
      words.push_back(as_received(source, region, now));
    }
  }
  const auto best = std::ranges::max_element(words, {}, rank);
  for (Reception::Review& other : words) {
    if (other.is_detour && &other != &*best) {
      join(*best, std::move(other));
    }
  }
  if (best == words.begin()) {
    return std::move(*best);
  }
  const Duration worst = best->health.clock_error;
  const std::array<Duration, kClockClasses> errors{{{}, std::min(worst, kGeneralClockError), worst}};
  for (std::size_t nth = 0; nth < kClockClasses; ++nth) {
    clock_errors_.insert(clock_errors_.end(), best->by_clock.at(nth), errors.at(nth));
  }
  // Its sender may know of fewer replicas, or have only just begun to listen.
  const std::size_t members = (*map_)[region].members.count;
  const std::size_t uncovered = now - *began_ > timers::kFastSilence ? members - std::min(members, best->heard()) : 0;
  for (SomeReplicas* const some : {&best->health.silent, &best->health.blind}) {
    some->count = std::max(some->count, static_cast<std::uint16_t>(uncovered));
  }
  if (best->misdated > Duration{}) {
    best->health.unsure = (*map_)[region].members;
    best->health.clock_error = std::max(worst, best->misdated);
  }
  return std::move(*best);
}

Reception::Review Standings::of_world(std::span<const Reception::Review> own, Time now) {
  began_ = began_.value_or(now);
  clock_errors_.clear();
  Reception::Review world{.skew = own.front().skew};
  std::size_t heard = 0;
  for (RegionId region = 0; region < map_->size(); ++region) {
    const Reception::Review best = best_of(region, own[region], now);
    include(world.health, best.health);
    world.lossy.insert(world.lossy.end(), best.lossy.begin(), best.lossy.end());
    world.shortfall += best.shortfall;
    world.is_full = world.is_full || best.is_full;
    if (best.current_to) {
      world.current_to = std::min(world.current_to.value_or(kNever), *best.current_to);
      heard += best.heard();
      world.mean_loss +=
          (best.mean_loss - world.mean_loss) * (static_cast<float>(best.heard()) / static_cast<float>(heard));
    } else if (own.size() > 1 && best.health.silent.count > 0) {
      world.health.lacked |= std::uint64_t{1} << region;
    }
  }
  for (auto& [aggregator, source] : sources_) {
    source.expected *= kFramesLostKept;
    source.lost *= kFramesLostKept;
  }
  world.reach = map_->reach();
  return world;
}

RateSurvey Standings::survey(Time now) const {
  RateSurvey world;
  absl::flat_hash_map<Key, Rate> rates;
  const auto add = [](Rate& sum, const Rate& more) {
    sum = {sum.bits_per_s + more.bits_per_s, sum.packets_per_s + more.packets_per_s};
  };
  for (const auto& [survey, heard] : surveys_) {
    if (now - heard <= kSurveyIsOld) {
      add(world.all_keys, survey.all_keys);
      std::ranges::for_each(survey.busiest, [&](const KeyRate& busy) { add(rates[busy.key], busy.rate); });
    }
  }
  for (const auto& [key, rate] : rates) {
    world.busiest.push_back({key, rate});
  }
  keep_busiest(world.busiest, kBusiestKeys);
  return world;
}

}  // namespace tallycast::rates
