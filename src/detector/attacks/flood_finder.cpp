#include "detector/attacks/flood_finder.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace tallycast::detector {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

/// Times are no finer than this.
constexpr Duration kGrain = milliseconds(1);
/// Traffic is joined if its times are this close, or among many passages, within a step.
constexpr Duration kFineCell = milliseconds(20);
constexpr std::size_t kManyPassages = 1024;
/// By chance, a flood may fall so many samples behind the limit, and have no sample for as long as the limit takes to
/// give the second number. That shrinks for a flood of more than the third times the limit.
constexpr double kSamplesBehind = 6;
constexpr double kSamplesInLull = 12;
constexpr double kStrongFlood = 3;
constexpr double kDeviationsOfPeak = 3;
constexpr double kSamplesOfMean = 256;
/// No proof takes longer.
constexpr Duration kLongestDoubt = std::chrono::seconds(90);
/// Longer than the overlap of two records of one flow.
constexpr Duration kRecent = std::chrono::seconds(3);
/// Less traffic than this does not show what is usual.
constexpr Duration kShortestCalm = milliseconds(200);

Duration in_time(double length_s) {
  return std::chrono::duration_cast<Duration>(std::min<Seconds>(Seconds(length_s), kLongestDoubt));
}

/// How far this traffic may fall behind the limit by chance, in seconds. Even exact counts come in whole packets.
double chance_in(const SampledLoad& load, const Rate& limit) {
  return kSamplesBehind * std::max(load.weight(limit), load.seconds_at(limit) / std::max(load.packets.sum, 1.0));
}

bool overlaps(const Span& span, Time from, Time to) { return span.begin < to && span.end > from; }

Span part_of(const Span& span, Time from, Time to) {
  return {std::max(span.begin, from), std::min(span.end, to),
          span.load.scaled(part_after(span, from) - part_after(span, to))};
}

/// A flow's packets took all of its span. Any other packet is dated by the last moment at which it can have passed.
Span passage_of_packet(const Sample& packet) {
  const Span span = passage_of(packet);
  return {is_dated_flow(packet) ? std::min(span.begin, span.end - kGrain) : span.end - kGrain, span.end, span.load};
}

/// How long an exporter may have held the usual packet.
Duration usual_wait(std::span<const Sample> packets) {
  std::vector<Sample> held(packets.begin(), packets.end());
  for (Sample& packet : held) {
    packet.since = is_flow(packet) ? packet.time : packet.since;
  }
  return usual_interval(held);
}

}  // namespace

void Course::add(const Sighting& passage, const Rate& limit) {
  rates.add(passage.span);
  ingresses.add(passage.ingress, passage.span.load.seconds_at(limit));
}

void Pulses::add(std::span<const Span> steps) {
  for (const Span& step : steps) {
    load += step.load;
    length += step.end - step.begin;
  }
}

Rate Pulses::rate() const {
  const auto is_sure = [](const SampledLoad::Estimate& it) { return it.sum * it.sum >= kSamplesOfMean * it.variance; };
  return length > Duration() && is_sure(load.packets) && is_sure(load.bits) ? load.moved_by(-1).rate_over(length)
                                                                            : Rate{};
}

Rate Flood::best_peak() const {
  Pulses all = pulses;
  all.add(recent.inner_steps(limit, Time::max()));
  return highest(highest(peak, all.rate()), course.rates.total().rate_over(std::max(last_over - began, kStep)));
}

void FloodFinder::add(const Sighting& passage) {
  Sighting added = passage;
  Span& span = added.span;
  span.begin = std::min(span.begin, span.end - kGrain);
  unjudged_from_ = std::min(unjudged_from_, span.begin);
  const Duration cell = loose_.size() < kManyPassages ? kFineCell : kStep;
  const auto cell_of = [cell](Time time) { return time - (time.time_since_epoch() % cell); };
  const auto [place, is_new] =
      loose_.try_emplace({cell_of(span.end - kGrain), cell_of(span.begin), added.ingress}, added);
  if (Sighting& joined = place->second; !is_new) {
    joined.span = {std::min(joined.span.begin, span.begin), std::max(joined.span.end, span.end),
                   joined.span.load += span.load};
    joined.reported = std::max(joined.reported, added.reported);
    joined.lag = std::max(joined.lag, added.lag);
  }
}

SampledLoad FloodFinder::loose_load() const {
  SampledLoad load;
  for (const Sighting& passage : std::views::values(loose_)) {
    load += passage.span.load;
  }
  return load;
}

SampledLoad FloodFinder::load_between(Time from, Time to) const {
  SampledLoad load;
  for (const Sighting& passage : std::views::values(loose_)) {
    load += overlaps(passage.span, from, to) ? part_of(passage.span, from, to).load : SampledLoad{};
  }
  return load;
}

bool FloodFinder::keeps_up(Time from, Time to, const Rate& limit) const {
  return load_between(from, to).seconds_at(limit) > Seconds(to - from).count();
}

std::vector<Span> FloodFinder::runs(const Rate& limit) const {
  // By how much the traffic of a second changes at each time.
  std::vector<std::pair<Time, SampledLoad>> changes;
  for (const Sighting& passage : std::views::values(loose_)) {
    const SampledLoad rate = passage.span.load.scaled(1 / Seconds(passage.span.end - passage.span.begin).count());
    changes.emplace_back(passage.span.begin, rate);
    changes.emplace_back(passage.span.end, rate.scaled(-1));
  }
  std::ranges::stable_sort(changes, {}, &std::pair<Time, SampledLoad>::first);
  std::vector<Span> runs;
  SampledLoad rate;
  Span run;
  double most = 0;
  for (const auto& [time, change] : changes) {
    run.load += rate.scaled(Seconds(time - std::exchange(run.end, time)).count());
    rate += change;
    const double ahead = run.load.seconds_at(limit) - Seconds(run.end - run.begin).count();
    if (ahead > most) {
      runs.resize(runs.size() + (most > 0 ? 0 : 1));
      runs.back() = run;
      // The sums of changes may be off in their last bits.
      runs.back().load.packets.variance = std::max(run.load.packets.variance, 0.0);
      runs.back().load.bits.variance = std::max(run.load.bits.variance, 0.0);
      most = ahead;
    } else if (ahead <= 0 || ahead < most - Seconds(kStep).count() - chance_in(run.load, limit)) {
      run = {time, time};
      most = 0;
    }
  }
  return runs;
}

bool FloodFinder::continues(const Flood& flood, const Span& run, const Yardstick& by) const {
  const Rate& limit = by.allowance.limit;
  return run.begin <= flood.resumes_by && flood.began - run.end <= flood.resumes_by - flood.last_over &&
         (overlaps(run, flood.began, flood.last_over) || is_sure_flood(run, limit, by.window) ||
          (run.end > flood.last_over ? keeps_up(flood.last_over, run.end, limit)
                                     : keeps_up(run.begin, flood.began, limit)));
}

std::optional<Time> FloodFinder::proof_of(const Span& run, const Yardstick& by) const {
  SampleEvidence evidence;
  bool is_news = false;
  for (const Sighting& passage : std::views::values(loose_)) {
    if (passage.span.begin < run.end && passage.reported >= by.proves_from) {
      evidence.add(passage.span);
      is_news = is_news || passage.span.end > run.begin;
    }
  }
  const Rate& limit = by.allowance.limit;
  if (!is_news || by.needs_proof) {
    return is_news ? evidence.proof_since(by.allowance) : std::nullopt;
  }
  // Among very many victims an ingress lists only some, and the sum of the others must not pass for a spread flood.
  SampledLoad of_packets;
  for (const Sample& packet : packets_) {
    of_packets +=
        overlaps(passage_of(packet), run.begin - kStep, run.end + kStep) ? SampledLoad::of(packet) : SampledLoad{};
  }
  if (2 * of_packets.seconds_at(limit) < run.load.seconds_at(limit)) {
    return std::nullopt;
  }
  return is_sure_flood(run, limit, by.window) ? run.begin : evidence.proof_since(by.allowance);
}

void FloodFinder::judge(const Yardstick& by) {
  const Rate& limit = by.allowance.limit;
  if (unjudged_from_ == Time::max()) {
    return;
  }
  const Duration least = by.needs_proof ? by.allowance.period / 2 : kStep;
  const bool may_flood = !floods_.empty() || loose_load().seconds_at(limit) > Seconds(least).count();
  const std::vector<Span> found = may_flood ? runs(limit) : std::vector<Span>();
  suspect_.reset();
  for (auto run = found.begin(); run != found.end(); ++run) {
    const auto flood = std::ranges::find_if(floods_, [&](const Flood& it) { return continues(it, *run, by); });
    if (flood != floods_.end()) {
      extend(*flood, *run, by);
    } else if (const std::optional<Time> since = run->end > unjudged_from_ ? proof_of(*run, by) : std::nullopt) {
      Flood& begun = floods_.emplace_back(Flood{{run->begin, run->begin}});
      begun.rate = run->load.rate_over(std::max(run->end - run->begin, by.window));
      extend(begun, *run, by);
      for (const Span& earlier : std::ranges::subrange(found.begin(), run) | std::views::reverse) {
        const bool is_loose = load_between(earlier.begin, earlier.end).packets.sum > 0;
        if (is_loose && (earlier.end > *since || continues(begun, earlier, by))) {
          extend(begun, earlier, by);
        }
      }
    } else {
      const bool goes_on = suspect_ && keeps_up(suspect_->begin, run->end, limit);
      suspect_ = {goes_on ? suspect_->begin : run->begin, run->end + in_time(chance_in(run->load, limit))};
    }
  }
  for (Flood& flood : floods_) {
    take_traffic(flood);
    std::ranges::copy(take_packets(flood.began, flood.last_over), std::back_inserter(flood.packets));
    thin(flood.packets, by.room, flood.limit);
  }
  unjudged_from_ = Time::max();
}

void FloodFinder::extend(Flood& flood, const Span& run, const Yardstick& by) {
  const Rate& limit = flood.limit = by.allowance.limit;
  flood.rule = *by.rule;
  Seconds lags{};
  double load = 0;
  for (const Sighting& passage : std::views::values(loose_)) {
    if (overlaps(passage.span, run.begin, run.end)) {
      const double part = part_of(passage.span, run.begin, run.end).load.seconds_at(limit);
      lags += part * passage.lag;
      load += part;
      flood.reported = std::max(flood.reported, passage.reported);
    }
  }
  const bool is_first = flood.last_over == flood.began;
  const bool is_pulse = is_first || run.begin > flood.last_over + kStep;
  if (is_pulse && run.end - run.begin < 2 * kStep) {
    const Duration length = std::max(run.end - run.begin, by.window);
    flood.peak = highest(flood.peak, run.load.moved_by(-kDeviationsOfPeak).rate_over(length));
  }
  std::vector<Sample> packets = take_packets(is_pulse ? run.begin : std::min(run.begin, flood.last_over), run.end);
  if (is_first || run.begin < flood.began) {
    flood.began = run.begin;
    flood.wait = usual_wait(packets);
    std::vector<Sample> before;
    std::ranges::copy_if(packets_, std::back_inserter(before), [&](const Sample& it) { return it.time < run.begin; });
    std::ranges::stable_sort(before, {}, &Sample::time);
    if (!before.empty() && run.begin - before.front().time >= kShortestCalm) {
      flood.usual = UsualTraffic::of(before, run.begin);
    }
  }
  // What is left up to the run's end passed in a lull.
  take_packets(std::min(flood.last_over, run.end), run.end);
  flood.last_over = std::max(flood.last_over, run.end);
  std::ranges::copy(packets, std::back_inserter(flood.packets));
  take_traffic(flood);
  const SampledLoad total = flood.course.rates.total();
  const double strength = total.seconds_at(limit) / Seconds(flood.last_over - flood.began).count();
  flood.resumes_by = flood.last_over + by.hold +
                     in_time(kSamplesInLull * total.weight(limit) / std::max(strength / kStrongFlood, 1.0));
  const auto lag = std::chrono::duration_cast<Duration>(lags / std::max(load, 1e-9));
  flood.closes = std::max(flood.resumes_by, flood.reported + lag) + kStep;
}

void FloodFinder::take_traffic(Flood& flood) {
  std::vector<Sighting> left;
  const std::size_t taken = std::erase_if(loose_, [&](const auto& entry) {
    Sighting passage = entry.second;
    const Span whole = passage.span;
    if (!overlaps(whole, flood.began, flood.last_over)) {
      return false;
    }
    for (const auto& [from, to] : {std::pair(whole.begin, flood.began), {flood.last_over, whole.end}}) {
      if (to - from >= kGrain) {
        left.emplace_back(passage).span = part_of(whole, from, to);
      }
    }
    passage.span = part_of(whole, flood.began, flood.last_over);
    flood.course.add(passage, flood.limit);
    flood.recent.add(passage.span);
    return true;
  });
  std::ranges::for_each(left, [this](const Sighting& passage) { add(passage); });
  if (taken != 0) {
    flood.peak = highest(flood.peak, flood.recent.peak());
    flood.pulses.add(flood.recent.inner_steps(flood.limit, flood.last_over - kRecent));
    flood.recent = flood.recent.between(flood.last_over - kRecent, Time::max());
    flood.has_changed = true;
  }
}

std::vector<Sample> FloodFinder::take_packets(Time from, Time to) {
  std::vector<Sample> taken;
  std::erase_if(packets_, [&](Sample packet) {
    const Span whole = passage_of_packet(packet);
    if (!overlaps(whole, from - kGrain, to)) {
      return false;
    }
    packet.time = whole.end;
    packet.delay = {};
    if (is_dated_flow(packet)) {
      const Span part = part_of(whole, from - kGrain, to);
      packet.packets = static_cast<std::uint64_t>(std::ceil(part.load.packets.sum));
      packet.since = part.begin;
      packet.time = part.end;
    }
    taken.push_back(packet);
    return true;
  });
  return taken;
}

void FloodFinder::release(Time time, const Yardstick& by, FloodFinder* heir) {
  if (suspect_ && time < suspect_->end) {
    time = std::clamp(suspect_->begin - by.allowance.period, time - kLongestDoubt, time);
  }
  const auto is_for_heir = [&](const Span& span) {
    return heir != nullptr && std::ranges::none_of(floods_, [&](const Flood& flood) {
             const Duration margin = std::max(flood.resumes_by - flood.last_over, by.allowance.period) + flood.wait;
             return overlaps(span, flood.began - margin, flood.last_over + margin);
           });
  };
  std::erase_if(loose_, [&](const auto& entry) {
    const Sighting& passage = entry.second;
    const bool is_old = passage.span.end + passage.lag < time;
    if (is_old && is_for_heir(passage.span)) {
      heir->add(passage);
    }
    return is_old;
  });
  std::erase_if(packets_, [&](const Sample& packet) {
    const Span span = passage_of_packet(packet);
    const bool is_old = span.end + std::min(lag_of(span) + (packet.time - packet.since), kLongestDoubt) < time;
    if (is_old && is_for_heir(span)) {
      heir->add(packet);
    }
    return is_old;
  });
  thin(packets_, by.room, by.allowance.limit);
}

}  // namespace tallycast::detector
