// Proves from sampled traffic that it passed a limit. It has no I/O and no clock.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "detector/alerts/rules.hpp"
#include "detector/packets/sampler.hpp"

namespace tallycast::detector {

/// A longer span is likely a flow's, whose traffic took all of it.
inline constexpr Duration kLongestHold = std::chrono::seconds(5);

/// An amount of traffic, as far as samples show it.
struct SampledLoad {
  struct Estimate {
    double sum = 0;
    /// Zero where every packet was seen.
    double variance = 0;
  };
  Estimate packets;
  Estimate bits;

  static SampledLoad of(const Sample& sample);
  /// Of traffic that was counted, and not sampled.
  static SampledLoad exactly(double packets, double bits) { return {{packets}, {bits}}; }
  SampledLoad& operator+=(const SampledLoad& other);
  /// So much of the same traffic.
  [[nodiscard]] SampledLoad scaled(double factor) const;
  /// With each sum raised by so many of its standard deviations.
  [[nodiscard]] SampledLoad moved_by(double deviations) const;

  /// How long traffic at the limit would take to carry as much, in the unit that is further over.
  [[nodiscard]] double seconds_at(const Rate& limit) const;
  /// The chance that traffic at the limit, over `span`, would give samples as heavy as these is below e to the minus
  /// this. It is zero under the limit, and infinite for exact counts above it.
  [[nodiscard]] double surprise(const Rate& limit, Duration span) const;
  /// What one sample stands for, in seconds at the limit. It is zero for exact counts.
  [[nodiscard]] double weight(const Rate& limit) const;
  [[nodiscard]] Rate rate_over(Duration span) const;
};

/// Traffic that passed, all of it, between two times.
struct Span {
  Time begin;
  Time end;
  SampledLoad load;

  static Span of(const Sample& sample) { return {sample.since, sample.time, SampledLoad::of(sample)}; }
};

/// How long it may be until the next traffic from the span's source is known.
Duration lag_of(const Span& span);
/// From 0 to 1.
double part_after(const Span& span, Time time);

/// The traffic that a limit allows within any one period.
struct Allowance {
  Rate limit;
  Duration period{};
  /// A digest of the kind of traffic that it is for, or zero for all.
  std::uint32_t kind = 0;

  /// How finely evidence for it is dated.
  [[nodiscard]] Duration grain() const { return period / 50; }
  /// Whether all of its traffic counts for that one too.
  [[nodiscard]] bool counts_for(const Allowance& other) const { return other.kind == 0 || other.kind == kind; }
  /// Whether traffic that passes this allowance also passes that one.
  [[nodiscard]] bool covers(const Allowance& other) const;
  friend bool operator==(const Allowance&, const Allowance&) = default;
};

/// The recent traffic of one address or prefix, from any ingresses and in any order. Whatever is missing only makes a
/// proof come later.
class SampleEvidence {
 public:
  /// What is known of a flood that has been proved.
  struct Flood {
    /// When the traffic was last over the limit.
    Time last_over;
    /// The traffic that led up to that moment.
    Span lead;
    /// How long all its traffic took to become known, on average. Some ingresses may hold theirs far longer than
    /// others.
    Duration lag{};
    /// That traffic, in seconds at the limit.
    double volume = 0;
    /// Spans of up to this length were enough to show it.
    Duration reach{};
  };

  /// Spans are widened to multiples of `grain`, so that those of many ingresses share their memory.
  void add(const Span& span, Duration grain);
  void add(const SampleEvidence& other);
  /// For one of spans(), which is widened already.
  void add(const Span& span) { spans_[{span.begin, span.end}] += span.load; }
  /// Drops the spans that ended by `time`.
  void forget(Time time);
  /// Drops the spans that are too old to be of use.
  void trim(const Allowance& allowance, Time now);

  /// Whether more than the allowance surely passed within one period. It rests on the newest spans.
  [[nodiscard]] std::optional<Time> proof_since(const Allowance& allowance) const;
  /// For each unit, the most that surely passed within one period, as a rate. It rests on the newest spans.
  [[nodiscard]] Rate most_within(Duration period) const;
  /// The newest traffic that was surely over the limit for a `window`, which may be too little for a proof.
  [[nodiscard]] std::optional<Flood> reading(const Rate& limit, Duration window) const;
  /// Moves the flood on while its traffic keeps up with the limit, or starts one on a proof. False if neither happened.
  bool follow(const Allowance& allowance, std::optional<Flood>& flood);
  /// Whether the traffic since the flood's last moment has fallen further behind the limit than chance explains.
  [[nodiscard]] bool has_calmed(const Flood& flood, const Rate& limit, Time now) const;

  /// The most by which the traffic from any moment until `now` seems to pass the limit, in seconds at the limit.
  /// Spans are taken to begin `hold` later than they say, as they do if their exporter held nothing back.
  [[nodiscard]] double excess(const Rate& limit, Time now, Duration hold = {}) const;
  [[nodiscard]] SampledLoad total() const;
  /// In order of their ends.
  [[nodiscard]] std::vector<Span> spans() const;

 private:
  /// Calls `stops(begin, length, periods, load)` for ever longer stretches that end with the newest span, until it is
  /// true. `periods` is the length, rounded up to whole ones.
  void walk_back(Duration period, const auto& stops) const;
  /// Where the traffic since `from` was furthest ahead of the limit, if it ever was. A span that is longer than
  /// `longest` counts only with its part since then.
  [[nodiscard]] std::optional<Flood> crest(const Rate& limit, Time from, Time after, Duration longest) const;

  /// By begin and end.
  std::map<std::pair<Time, Time>, SampledLoad> spans_;
};

}  // namespace tallycast::detector
