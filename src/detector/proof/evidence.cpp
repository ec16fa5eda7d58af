#include "detector/proof/evidence.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <limits>
#include <ranges>
#include <vector>

namespace tallycast::detector {
namespace {

using Seconds = std::chrono::duration<double>;

/// A proof needs two surprises. The first says that the rate was over the limit. Steady traffic is put to that test
/// many times a second, so its chance is one in 65 million. The second says that it went on for long enough. Only a
/// real burst gets that far, so under one in a thousand will do, for a burst of the very size that is allowed.
constexpr double kSurpriseOfRate = 18;
constexpr double kSurpriseOfVolume = 5;
/// Fewer than a proof has, so that the unit which proved a flood is always found over its limit.
constexpr double kDeviationsOfVolume = 2;
/// A flood of twice the limit falls this many samples behind the limit about once in 14,000 lulls.
constexpr double kSamplesForCalm = 6;
/// Evidence comes in looks, so the newest traffic is always missing.
constexpr Duration kUnseen = std::chrono::milliseconds(150);
/// A slow answer may stretch any span to this length.
constexpr Duration kLeastReach = std::chrono::seconds(1);
/// A flow is reported once for each timeout, and a record may be lost.
constexpr Duration kLongestLag = std::chrono::minutes(3);
/// Enough to prove 1.15 times the limit: periods and spans for the edges that are lost, and samples for the noise.
constexpr int kSpansKept = 8;
constexpr int kPeriodsKept = 6;
constexpr double kSamplesKept = 2000;
constexpr double kMostSecondsOfSamples = 60;

/// Both units in seconds at the limit. A unit that has no limit has nothing.
std::array<SampledLoad::Estimate, 2> in_seconds(const SampledLoad& load, const Rate& limit) {
  const auto scale = [](const SampledLoad::Estimate& amount, double per_s) {
    return per_s > 0 ? SampledLoad::Estimate{amount.sum / per_s, amount.variance / (per_s * per_s)}
                     : SampledLoad::Estimate{};
  };
  return {scale(load.packets, limit.packets_per_s), scale(load.bits, limit.bits_per_s)};
}

double weight_of(const SampledLoad::Estimate& amount) { return amount.sum > 0 ? amount.variance / amount.sum : 0; }

/// The exponent in Chernoff's bound for a Poisson count. All three are in seconds at the limit.
double chernoff(double seen, double allowed, double weight) {
  return weight > 0 ? ((seen > 0 ? seen * std::log(seen / allowed) : 0) - seen + allowed) / weight
                    : std::numeric_limits<double>::infinity();
}

}  // namespace

Duration lag_of(const Span& span) {
  const Duration length = span.end - span.begin;
  return length <= kLongestHold ? length : std::min(2 * length, kLongestLag);
}

double part_after(const Span& span, Time time) {
  return time <= span.begin ? 1
                            : Seconds(std::max(span.end, time) - time) / std::max(span.end - span.begin, Duration(1));
}

SampledLoad SampledLoad::of(const Sample& sample) {
  const auto packets = static_cast<double>(sample.packets);
  const double bits = 8.0 * sample.ip_bytes;
  const double variance = packets * std::max(packets - static_cast<double>(sample.rest_of_flow) - 1, 0.0);
  return {{packets, variance}, {packets * bits, variance * bits * bits}};
}

SampledLoad& SampledLoad::operator+=(const SampledLoad& other) {
  packets = {packets.sum + other.packets.sum, packets.variance + other.packets.variance};
  bits = {bits.sum + other.bits.sum, bits.variance + other.bits.variance};
  return *this;
}

SampledLoad SampledLoad::scaled(double factor) const {
  return {{packets.sum * factor, packets.variance * factor}, {bits.sum * factor, bits.variance * factor}};
}

SampledLoad SampledLoad::moved_by(double deviations) const {
  return exactly(packets.sum + deviations * std::sqrt(packets.variance),
                 bits.sum + deviations * std::sqrt(bits.variance));
}

double SampledLoad::seconds_at(const Rate& limit) const { return share_of({bits.sum, packets.sum}, limit); }

// A span is chosen to start at a sample, so one sample does not count.
double SampledLoad::surprise(const Rate& limit, Duration span) const {
  const double allowed = Seconds(span).count();
  double most = 0;
  for (const Estimate& amount : in_seconds(*this, limit)) {
    const double weight = weight_of(amount);
    if (const double seen = amount.sum - weight; seen > allowed) {
      most = std::max(most, chernoff(seen, allowed, weight));
    }
  }
  return most;
}

double SampledLoad::weight(const Rate& limit) const {
  const auto [by_packets, by_bits] = in_seconds(*this, limit);
  return weight_of(by_packets.sum > by_bits.sum ? by_packets : by_bits);
}

Rate SampledLoad::rate_over(Duration span) const { return Rate{bits.sum, packets.sum} * (1 / Seconds(span).count()); }

bool Allowance::covers(const Allowance& other) const {
  const auto holds = [](double own, double others) { return own == 0 || (others > 0 && own >= others); };
  return counts_for(other) && period >= other.period && holds(limit.bits_per_s, other.limit.bits_per_s) &&
         holds(limit.packets_per_s, other.limit.packets_per_s);
}

void SampleEvidence::add(const Span& span, Duration grain) {
  const auto floor = [grain](Time time) { return time - (time.time_since_epoch() % grain + grain) % grain; };
  spans_[{floor(span.begin), floor(span.end) + grain}] += span.load;
}

void SampleEvidence::add(const SampleEvidence& other) {
  for (const auto& [times, load] : other.spans_) {
    spans_[times] += load;
  }
}

void SampleEvidence::forget(Time time) {
  std::erase_if(spans_, [time](const auto& span) { return span.first.second <= time; });
}

void SampleEvidence::trim(const Allowance& allowance, Time now) {
  const Seconds for_samples(std::min(kSamplesKept * total().weight(allowance.limit), kMostSecondsOfSamples));
  const Duration newest = spans_.empty() ? Duration() : spans_.rbegin()->first.second - spans_.rbegin()->first.first;
  const Time oldest = now - kPeriodsKept * std::max<Duration>(allowance.period, std::chrono::seconds(1)) -
                      std::chrono::duration_cast<Duration>(for_samples);
  // The records of short flows must not push out those of long ones.
  std::erase_if(spans_, [&](const auto& span) {
    const auto [begin, end] = span.first;
    return end <= oldest - kSpansKept * std::max(newest, end - begin);
  });
}

// A stretch that is longer than a period can be cut into periods. If it passes all their allowances, one passed its
// own.
void SampleEvidence::walk_back(Duration period, const auto& stops) const {
  SampledLoad load;
  Time end = Time::min();
  for (const auto& [times, part] : std::views::reverse(spans_)) {
    load += part;
    end = std::max(end, times.second);
    const Duration length = end - times.first;
    if (stops(times.first, length, period * ((length + period - Duration(1)) / period), load)) {
      return;
    }
  }
}

std::optional<Time> SampleEvidence::proof_since(const Allowance& allowance) const {
  std::optional<Time> since;
  walk_back(allowance.period, [&](Time begin, Duration length, Duration periods, const SampledLoad& load) {
    if (load.surprise(allowance.limit, periods) >= kSurpriseOfVolume &&
        load.surprise(allowance.limit, length) >= kSurpriseOfRate) {
      since = begin;
    }
    return since.has_value();
  });
  return since;
}

Rate SampleEvidence::most_within(Duration period) const {
  Rate most;
  walk_back(period, [&](Time, Duration, Duration periods, const SampledLoad& load) {
    most = highest(most, load.moved_by(-kDeviationsOfVolume).rate_over(periods));
    return false;
  });
  return most;
}

std::optional<SampleEvidence::Flood> SampleEvidence::crest(const Rate& limit, Time from, Time after,
                                                           Duration longest) const {
  std::vector<Span> spans;
  for (auto span = spans_.lower_bound({after, Time::min()}); span != spans_.end(); ++span) {
    spans.push_back({span->first.first, std::max(span->first.second, from), span->second});
  }
  std::ranges::stable_sort(spans, {}, &Span::end);
  std::optional<Flood> highest;
  double most = 0;
  SampledLoad load;
  SampledLoad since;
  Time begin = from;
  Seconds weighted_lags{};
  for (const Span& span : spans) {
    load += span.load;
    const double part = span.end - span.begin > longest ? part_after(span, from) : 1;
    since += span.load.scaled(part);
    begin = std::min(begin, span.begin);
    weighted_lags += span.load.seconds_at(limit) * lag_of(span);
    if (const double ahead = since.seconds_at(limit) - Seconds(span.end - from).count();
        ahead > most && span.end > from) {
      most = ahead;
      highest = {span.end,
                 {begin, span.end, load},
                 std::chrono::duration_cast<Duration>(weighted_lags / load.seconds_at(limit)),
                 load.seconds_at(limit),
                 span.end - from};
    }
  }
  return highest;
}

std::optional<SampleEvidence::Flood> SampleEvidence::reading(const Rate& limit, Duration window) const {
  const std::optional<Time> since = proof_since({limit, window});
  return since ? crest(limit, *since, *since, Duration::max()) : std::nullopt;
}

bool SampleEvidence::follow(const Allowance& allowance, std::optional<Flood>& flood) {
  std::optional<Flood> next;
  if (flood) {
    // A span of over twice the flood's reach is of another source.
    next = crest(allowance.limit, flood->last_over, Time::min(), 2 * std::max(flood->reach, kLeastReach));
  }
  if (next) {
    next->reach = flood->reach;
  } else if (const std::optional<Time> since = proof_since(allowance)) {
    next = crest(allowance.limit, *since, *since, Duration::max());
  }
  if (!next) {
    return false;
  }
  // Each span moves the flood on once, or an old flood would be proved again and again.
  forget(next->last_over);
  if (flood) {
    next->last_over = std::max(next->last_over, flood->last_over);
    next->volume += flood->volume;
    next->lag += std::chrono::duration_cast<Duration>((flood->lag - next->lag) * (flood->volume / next->volume));
  }
  flood = next;
  return true;
}

bool SampleEvidence::has_calmed(const Flood& flood, const Rate& limit, Time now) const {
  const Time known = now - kUnseen - flood.lag;
  SampledLoad load;
  for (const auto& [times, part] : spans_) {
    load += times.second <= known ? part : SampledLoad{};
  }
  SampledLoad sampled = flood.lead.load;
  sampled += load;
  return Seconds(known - flood.last_over).count() - load.seconds_at(limit) > kSamplesForCalm * sampled.weight(limit);
}

double SampleEvidence::excess(const Rate& limit, Time now, Duration hold) const {
  double most = 0;
  SampledLoad load;
  for (const auto& [times, part] : std::views::reverse(spans_)) {
    load += part;
    most = std::max(most, load.seconds_at(limit) - Seconds(std::max(now - times.first - hold, hold)).count());
  }
  return most;
}

std::vector<Span> SampleEvidence::spans() const {
  std::vector<Span> spans;
  spans.reserve(spans_.size());
  for (const auto& [times, load] : spans_) {
    spans.push_back({times.first, times.second, load});
  }
  std::ranges::stable_sort(spans, {}, &Span::end);
  return spans;
}

SampledLoad SampleEvidence::total() const {
  SampledLoad load;
  for (const SampledLoad& part : std::views::values(spans_)) {
    load += part;
  }
  return load;
}

}  // namespace tallycast::detector
