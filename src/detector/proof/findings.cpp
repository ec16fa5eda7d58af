#include "detector/proof/findings.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <map>
#include <random>
#include <ranges>

#include "detector/proof/rate_curve.hpp"

namespace tallycast::detector {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kFloodLevel = 0.8;
constexpr std::size_t kSamplesForVictim = 4;
constexpr std::size_t kSamplesForField = 3;
constexpr std::size_t kSamplesForRate = 16;
constexpr double kLeastShownField = 0.02;
constexpr double kSurpriseOfVictim = 2;
constexpr Duration kShortestOnset = std::chrono::milliseconds(20);
/// Samples that arrive closer together than this may be one batch.
constexpr Duration kLongestBatch = std::chrono::milliseconds(50);
constexpr int kFewestBatches = 3;
constexpr double kLeftByThinning = 0.75;
/// Of the room for samples, one part in this many may go to runs that time has cut short.
constexpr std::size_t kRoomForEachRun = 8;
/// A time with room for this many samples that has none is a lull.
constexpr double kSamplesInWindow = 8;
constexpr Duration kShortestSureFlood = std::chrono::milliseconds(100);
constexpr double kSurpriseOfSureFlood = 8;
/// Traffic has risen if it is this many times the usual. A rise by less than this share of the limit explains no alert.
constexpr double kRise = 1.5;
constexpr double kLeastRise = 0.15;
/// A sample with no time reaches an actor with a longer interval than this.
constexpr Duration kLongestInterval = std::chrono::minutes(30);
constexpr std::size_t kMostShown = 16;

struct Seen {
  Address destination;
  TrafficKind kind;
  /// How many seconds' worth of the limit it is.
  double load = 0;
  /// How many packets were measured with it.
  std::size_t measured = 1;
  Address source;
};

struct Part {
  double load = 0;
  std::size_t samples = 0;
};

SampledLoad load_of(std::span<const Sample> samples) {
  SampledLoad load;
  for (const Sample& sample : samples) {
    load += SampledLoad::of(sample);
  }
  return load;
}

/// New rules may have taken the limit away, and traffic must still weigh something.
Rate weighing_by(const Rate& limit) { return limit != Rate{} ? limit : Rate{.packets_per_s = 1}; }

/// The limit in the one unit in which the samples are further over it.
Rate tighter_unit(std::span<const Sample> samples, const Rate& limit) {
  const SampledLoad load = load_of(samples);
  const Rate bits{.bits_per_s = limit.bits_per_s};
  const Rate packets{.packets_per_s = limit.packets_per_s};
  return load.seconds_at(bits) > load.seconds_at(packets) ? bits : packets;
}

std::vector<Seen> weigh(std::span<const Sample> samples, const Rate& limit) {
  const Rate unit = tighter_unit(samples, limit);
  std::vector<Seen> seen;
  for (const Sample& sample : samples) {
    const Packet packet = parse_packet(Link::kRawIp, sample.captured(), sample.ip_bytes);
    seen.push_back({packet.destination, TrafficKind::of(sample.fields), SampledLoad::of(sample).seconds_at(unit),
                    std::size_t{1} + sample.rest_of_flow, packet.source});
  }
  return seen;
}

/// Largest first.
template <typename Field>
std::vector<std::pair<Field, Part>> parts_by(std::span<const Seen> seen, Field Seen::* field) {
  std::map<Field, Part> sums;
  for (const Seen& one : seen) {
    sums[one.*field].load += one.load;
    ++sums[one.*field].samples;
  }
  std::vector<std::pair<Field, Part>> parts(sums.begin(), sums.end());
  std::ranges::stable_sort(parts, std::greater(), [](const auto& part) { return part.second.load; });
  return parts;
}

/// Empties a field wherever its value has less than `least` of the load among the packets of that protocol.
template <typename Field>
void blur(std::vector<Seen>& seen, Field TrafficKind::* field, double least) {
  std::map<std::pair<std::optional<std::uint8_t>, Field>, Part> parts;
  for (const Seen& one : seen) {
    parts[{one.kind.protocol, one.kind.*field}].load += one.load;
    parts[{one.kind.protocol, one.kind.*field}].samples += one.measured;
  }
  for (Seen& one : seen) {
    const Part& part = parts[{one.kind.protocol, one.kind.*field}];
    if (part.load < least || part.samples < kSamplesForField) {
      (one.kind.*field).reset();
    }
  }
}

std::vector<KindShare> kinds_of(std::span<const Sample> samples, const Rate& limit) {
  std::vector<Seen> seen = weigh(samples, limit);
  const double total = load_of(samples).seconds_at(limit);
  std::ranges::for_each(seen, [](Seen& one) { one.kind.destination_port.reset(); });
  blur(seen, &TrafficKind::source_port, kLeastShownField * total);
  blur(seen, &TrafficKind::tcp_flags, kLeastShownField * total);
  std::vector<KindShare> kinds;
  for (const auto& [kind, part] : parts_by(seen, &Seen::kind)) {
    if (kinds.empty() || (part.load >= total * kLeastShownField / 2 && kinds.size() < kMostShown)) {
      kinds.push_back({kind, part.load / total});
    }
  }
  return kinds;
}

/// The addresses that stand out, and then the networks that stand out among the rest. Random ones give none.
std::vector<SourceShare> sources_of(std::vector<Seen> seen, double total) {
  // A record that has no source reads as zero.
  std::erase_if(seen, [](const Seen& one) { return one.source == Address{one.source.family}; });
  std::ranges::sort(seen, {}, &Seen::source);
  std::vector<SourceShare> sources;
  for (const auto& [ipv4_length, ipv6_length] : {std::pair(32U, 128U), {24U, 48U}, {16U, 32U}}) {
    for (auto first = seen.begin(); first != seen.end();) {
      const Prefix prefix(first->source, first->source.family == Family::kIpv4 ? ipv4_length : ipv6_length);
      auto end = first;
      double load = 0;
      for (; end != seen.end() && prefix.contains(end->source); ++end) {
        load += end->load;
      }
      if (load >= kLeastShownField * total && std::cmp_greater_equal(end - first, kSamplesForVictim)) {
        sources.push_back({prefix, load / total});
        end = seen.erase(first, end);
      }
      first = end;
    }
  }
  std::ranges::stable_sort(sources, std::greater(), &SourceShare::share);
  sources.resize(std::min(sources.size(), kMostShown));
  return sources;
}

/// The time that the flood's traffic took, less the lulls that it has no samples of.
double busy_seconds(std::span<const Sample> flood, const Rate& limit) {
  double seconds = Seconds(usual_interval(flood)).count();
  for (std::size_t i = 1; i < flood.size(); ++i) {
    const double longest = (kSamplesInWindow * SampledLoad::of(flood[i]).seconds_at(limit)) +
                           Seconds(std::max(flood[i].time - flood[i].since, kShortestOnset)).count();
    seconds += std::min(Seconds(flood[i].time - flood[i - 1].time).count(), longest);
  }
  return seconds;
}

/// Drops the hosts that have kept their usual traffic, if the others have most of the rise.
void drop_bystanders(std::vector<std::pair<Address, Part>>& hosts, std::span<const Sample> flood, const Rate& limit,
                     const UsualTraffic& usual) {
  const Rate unit = tighter_unit(flood, limit);
  const double seconds = busy_seconds(flood, limit);
  const auto usual_load = [&](const Address& address) {
    const auto found = usual.busiest.find(address);
    return found == usual.busiest.end() ? 0 : share_of(found->second, unit) * seconds;
  };
  double of_others = load_of(flood).seconds_at(unit);
  double usual_of_others = share_of(usual.total, unit) * seconds;
  const double rise = of_others - usual_of_others;
  const auto stands_by = [&](const auto& host) {
    const double before = usual_load(host.first);
    return host.second.load < std::min({kRise * before, before + (rise / 4), seconds});
  };
  for (const auto& [address, part] : hosts | std::views::filter(stands_by)) {
    of_others -= part.load;
    usual_of_others -= usual_load(address);
  }
  if (of_others - usual_of_others > std::max(rise / 2, kLeastRise * seconds) &&
      !std::ranges::all_of(hosts, stands_by)) {
    std::erase_if(hosts, stands_by);
  }
}

}  // namespace

UsualTraffic UsualTraffic::of(std::span<const Sample> samples, Time until) {
  const Duration length = until - samples.front().time;
  UsualTraffic usual{load_of(samples).rate_over(length)};
  std::map<Address, SampledLoad> loads;
  for (const Sample& sample : samples) {
    loads[sample.destination()] += SampledLoad::of(sample);
  }
  for (const auto& [address, load] : loads) {
    if (const Rate rate = load.rate_over(length); share_of(rate, usual.total) >= kLeastShownField) {
      usual.busiest[address] = rate;
    }
  }
  return usual;
}

void thin(std::vector<Sample>& samples, std::size_t most, const Rate& limit) {
  if (samples.size() <= most) {
    return;
  }
  // Equal samples must be thinned alike at every actor.
  std::minstd_rand random(samples.size());
  const auto chance = [&random] { return std::uniform_real_distribution<>()(random); };
  const auto weight_of = [unit = weighing_by(limit)](const Sample& it) { return SampledLoad::of(it).seconds_at(unit); };
  std::ranges::stable_sort(samples, {}, &Sample::time);
  double step = 0;
  for (const Sample& sample : samples) {
    step += weight_of(sample) / (kLeftByThinning * static_cast<double>(most));
  }
  const Duration longest_run =
      (samples.back().time - samples.front().time) * kRoomForEachRun / std::max(most, kRoomForEachRun);
  auto kept = samples.begin();
  for (auto next = samples.begin(); next != samples.end(); ++kept) {
    *kept = *next++;
    double weight = weight_of(*kept);
    for (const Time end = kept->time + longest_run; next != samples.end() && weight < step && next->time <= end;
         ++next) {
      weight += weight_of(*next);
      *kept = chance() * weight < weight_of(*next) ? *next : *kept;
    }
    if (weight > 0) {
      kept->packets =
          static_cast<std::uint64_t>(static_cast<double>(kept->packets) * weight / weight_of(*kept) + chance());
    }
  }
  samples.erase(kept, samples.end());
}

Duration usual_interval(std::span<const Sample> samples) {
  std::vector<Duration> lengths;
  for (const Sample& sample : samples) {
    if (sample.time - sample.since < kLongestInterval) {
      lengths.push_back(sample.time - sample.since);
    }
  }
  const auto usual = lengths.begin() + (std::ssize(lengths) - 1) / 2;
  std::ranges::nth_element(lengths, usual);
  return lengths.empty() ? Duration::zero() : *usual;
}

bool is_flow(const Sample& sample) {
  return sample.rest_of_flow != 0 || sample.time - sample.delay - sample.since > kLongestHold;
}

bool is_dated_flow(const Sample& sample) { return is_flow(sample) && sample.time - sample.since < kLongestInterval; }

Span passage_of(const Sample& sample) { return {sample.since, sample.time - sample.delay, SampledLoad::of(sample)}; }

std::optional<std::vector<Sample>> with_flows_cut(std::span<const Sample> samples, const Rate& limit) {
  if (std::ranges::none_of(samples, is_dated_flow) || std::ranges::all_of(samples, is_dated_flow)) {
    return std::nullopt;
  }
  std::vector<Sample> others;
  std::ranges::remove_copy_if(samples, std::back_inserter(others), is_dated_flow);
  const std::span<const Sample> stretch = flood_in(others, limit);
  const Span flood = stretch.empty() ? Span{} : span_of(stretch);
  if (flood.load.surprise(limit, std::max(flood.end - flood.begin, kShortestOnset)) <= kSurpriseOfVictim) {
    return std::nullopt;
  }
  RateCurve flows;
  std::vector<Sample> cut;
  for (Sample sample : samples) {
    if (is_dated_flow(sample)) {
      const Span flow = passage_of(sample);
      flows.add(flow);
      const double part = part_after(flow, flood.begin) - part_after(flow, flood.end);
      sample.packets = static_cast<std::uint64_t>(std::round(part * flow.load.packets.sum));
      sample.since = std::max(flow.begin, flood.begin);
      sample.delay = floor<decltype(sample.delay)>(sample.time - std::min(flow.end, flood.end));
    }
    if (sample.packets != 0) {
      cut.push_back(sample);
    }
  }
  return exceeds(flows.smoothed().highest_step(), limit) ? std::nullopt : std::optional(std::move(cut));
}

// Kadane's search for the best run. A flood in either unit must be found, whatever came before it in the other.
std::span<const Sample> flood_in(std::span<const Sample> samples, const Rate& limit) {
  std::span<const Sample> best;
  double most = 0;
  for (const Rate& unit : {Rate{.bits_per_s = limit.bits_per_s}, {.packets_per_s = limit.packets_per_s}}) {
    double excess = 0;
    for (std::size_t first = 0, i = 0; i < samples.size(); ++i) {
      excess -= i == 0 ? 0 : kFloodLevel * Seconds(samples[i].time - samples[i - 1].time).count();
      first = excess < 0 ? i : first;
      excess = std::max(excess, 0.0) + SampledLoad::of(samples[i]).seconds_at(unit);
      if (excess > most) {
        most = excess;
        best = samples.subspan(first, i + 1 - first);
      }
    }
  }
  return best;
}

bool is_sure_flood(const Span& traffic, const Rate& limit, Duration window) {
  return traffic.load.surprise(limit, std::max(traffic.end - traffic.begin + kShortestSureFlood, window)) >=
         kSurpriseOfSureFlood;
}

// The likelihood of a Poisson count, against one at the limit.
std::span<const Sample> since_onset(std::span<const Sample> samples, const Rate& limit) {
  const Duration interval = std::max<Duration>(usual_interval(samples), kShortestOnset);
  std::span<const Sample> best = samples;
  double most = 0;
  SampledLoad load;
  for (std::size_t i = samples.size(); i-- > 0;) {
    const double seen = (load += SampledLoad::of(samples[i])).seconds_at(limit);
    const double allowed = Seconds(samples.back().time - samples[i].time + interval).count();
    if (const double likelihood = seen * std::log(seen / allowed) - seen + allowed;
        seen > allowed && likelihood > most) {
      most = likelihood;
      best = samples.subspan(i);
    }
  }
  return best;
}

// The first sample may be dated long before the flood, if its exporter had been silent, so the usual wait stands in.
Span span_of(std::span<const Sample> flood) {
  return {flood.front().time - std::max(usual_interval(flood), Duration(1)), flood.back().time, load_of(flood)};
}

// The first tick only marks the start, because the flood began at some point inside it.
std::optional<Rate> rate_of(std::span<const Sample> flood, Time heard_until) {
  const auto first = std::ranges::upper_bound(flood, flood.front().time, {}, &Sample::time);
  const std::span<const Sample> timed(first,
                                      std::ranges::upper_bound(first, flood.end(), heard_until, {}, &Sample::time));
  if (timed.size() < kSamplesForRate) {
    return std::nullopt;
  }
  const Time begin = flood.front().time;
  const Time end = timed.back().time;
  // A backlog that was read late began before the first tick, so it counts only in a span that holds it.
  std::vector<Span> spans;
  std::ranges::transform(timed, std::back_inserter(spans), Span::of);
  std::ranges::sort(spans, std::greater(), &Span::begin);
  Rate least;
  SampledLoad load;
  for (const Span& span : spans) {
    least = highest(least, (load += span.load).rate_over(end - std::min(begin, span.begin)));
  }
  // A few batches do not show how long their traffic took.
  const auto is_pause = [&](Time one, Time next) { return next - one > (end - begin) / kFewestBatches; };
  if (end - begin < kLongestBatch || is_pause(begin, timed.front().time) ||
      std::ranges::adjacent_find(timed, is_pause, &Sample::time) != timed.end()) {
    return least;
  }
  // A batch can hold traffic from before the first arrival, so the lighter half gives the rate.
  const auto middle = std::ranges::upper_bound(timed, begin + (end - begin) / 2, {}, &Sample::time);
  const Rate early = load_of({timed.begin(), std::ranges::upper_bound(timed, middle->time, {}, &Sample::time)})
                         .rate_over(middle->time - begin);
  const Rate late =
      load_of({middle, timed.end()}).rate_over(end - (middle == timed.begin() ? begin : std::prev(middle)->time));
  return highest(least, early.packets_per_s < late.packets_per_s ? early : late);
}

Findings describe(std::span<const Sample> flood, const Rate& by, const std::set<Address>& victims,
                  const UsualTraffic& usual) {
  const Rate limit = weighing_by(by);
  const std::optional<std::vector<Sample>> cut = with_flows_cut(flood, limit);
  flood = cut ? std::span(*cut) : flood;
  const Span span = span_of(flood);
  const double total = span.load.seconds_at(limit);
  Findings findings{.kinds = kinds_of(flood, limit)};
  std::vector<Seen> seen = weigh(flood, limit);
  auto hosts = parts_by(seen, &Seen::destination);
  if (victims.empty() && !usual.busiest.empty()) {
    drop_bystanders(hosts, flood, limit, usual);
  }
  for (const auto& [address, part] : hosts) {
    const bool is_over = part.samples >= kSamplesForVictim && part.load > Seconds(span.end - span.begin).count();
    const bool is_named =
        victims.empty() ? is_over || part.load >= hosts[0].second.load / 2 : victims.contains(address);
    if (findings.victims.size() < kMostShown && is_named) {
      findings.victims.push_back({address, part.load / total});
    }
  }
  // A carpet has more victims than are named.
  if (findings.victims.size() < kMostShown) {
    std::erase_if(seen, [&](const Seen& one) {
      return std::ranges::count(findings.victims, one.destination, &Victim::address) == 0;
    });
  }
  findings.sources = sources_of(std::move(seen), total);
  return findings;
}

}  // namespace tallycast::detector
