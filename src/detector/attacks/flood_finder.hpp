// Finds the floods in some traffic, by the times at which that passed. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "detector/alerts/alert.hpp"
#include "detector/proof/findings.hpp"
#include "detector/proof/rate_curve.hpp"

namespace tallycast::detector {

/// Traffic is sorted and judged in steps of this length.
inline constexpr Duration kStep = RateCurve::kShortestStep;

/// Traffic that passed one ingress within a span, and the time at which that ingress learnt of it.
struct Sighting {
  Span span;
  Time reported;
  std::uint16_t ingress = 0;
  /// How long it may be until its source reports again.
  Duration lag{};
};

/// When some traffic passed, and through which ingresses.
struct Course {
  RateCurve rates;
  /// In seconds at the limit.
  IngressLoads ingresses;

  void add(const Sighting& passage, const Rate& limit);
};

/// When some traffic was over its limit, and when the last of it was reported.
struct Extent {
  Time began;
  Time last_over;
  Time reported;
};

/// A flood's pulses, end to end and without their edges.
struct Pulses {
  SampledLoad load;
  Duration length{};

  void add(std::span<const Span> steps);
  /// Zero while the samples are too few.
  [[nodiscard]] Rate rate() const;
};

struct Flood : Extent {
  /// How much later than `began` it most likely did, as its exporters may have held their samples.
  Duration wait{};
  /// The last limit that it passed.
  std::string rule;
  Rate limit;
  /// Of its first stretch, and the highest.
  Rate rate;
  Rate peak;
  Course course;
  /// A sample in which each part has the weight of its traffic, without the lulls. They are dated as they passed.
  std::vector<Sample> packets;
  UsualTraffic usual;
  /// Traffic over the limit that begins by the first time is a part of it. No such traffic is reported after the
  /// second.
  Time resumes_by;
  Time closes;
  /// Its last seconds, whose steps stay short.
  RateCurve recent;
  /// Those before that.
  Pulses pulses;

  // For its keeper.
  std::uint64_t number = 0;
  bool has_changed = true;

  /// The highest rate that its samples are sure of, or else its mean, with or without its lulls.
  [[nodiscard]] Rate best_peak() const;
};

/// What traffic is held against.
struct Yardstick {
  const std::string* rule = nullptr;
  Allowance allowance;
  Duration window{};
  Duration hold{};
  /// What was reported earlier only dates a flood.
  Time proves_from;
  /// A flood of one address needs the proof that a ban does. Any other must only be sure, and borne out by packets.
  bool needs_proof = false;
  /// The most packets to keep.
  std::size_t room = 0;
};

/// Traffic is loose until a flood takes it, or it is too old to begin one. It may come in any order.
class FloodFinder {
 public:
  void add(const Sighting& passage);
  void add(const Sample& packet) { packets_.push_back(packet); }
  /// Gives the floods the traffic that is theirs.
  void judge(const Yardstick& by);
  /// Passes on the loose traffic from before `time`, unless it may yet prove a flood. What lies close around a flood is
  /// dropped, since it is no other flood's. With Time::max() it keeps nothing.
  void release(Time time, const Yardstick& by, FloodFinder* heir);

  [[nodiscard]] std::vector<Flood>& floods() { return floods_; }
  [[nodiscard]] const std::vector<Flood>& floods() const { return floods_; }
  [[nodiscard]] std::vector<Sample>& loose_packets() { return packets_; }
  [[nodiscard]] SampledLoad loose_load() const;
  [[nodiscard]] bool is_empty() const { return loose_.empty() && packets_.empty() && floods_.empty(); }

 private:
  /// The stretches in which the loose traffic gets ahead of the limit, in order. Chance does not divide one.
  [[nodiscard]] std::vector<Span> runs(const Rate& limit) const;
  [[nodiscard]] SampledLoad load_between(Time from, Time to) const;
  [[nodiscard]] bool keeps_up(Time from, Time to, const Rate& limit) const;
  [[nodiscard]] bool continues(const Flood& flood, const Span& run, const Yardstick& by) const;
  /// If the run begins a flood, the start of the traffic that shows so.
  [[nodiscard]] std::optional<Time> proof_of(const Span& run, const Yardstick& by) const;
  void extend(Flood& flood, const Span& run, const Yardstick& by);
  void take_traffic(Flood& flood);
  /// Removes and returns the packets that passed between these times, and so much of each flow.
  std::vector<Sample> take_packets(Time from, Time to);

  /// By about their ends and their starts, and by ingress. Those that have all three alike are joined.
  std::map<std::tuple<Time, Time, std::uint16_t>, Sighting> loose_;
  std::vector<Sample> packets_;
  /// The start of what has been added since the last judge().
  Time unjudged_from_ = Time::max();
  /// The last runs, which were too weak for a proof, with their end put off by what chance allows.
  std::optional<Span> suspect_;
  std::vector<Flood> floods_;
};

}  // namespace tallycast::detector
