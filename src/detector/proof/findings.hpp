// Describes a flood from sampled packets: who is attacked, how hard, and with what. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "detector/policy/traffic_kind.hpp"
#include "detector/prefixes/prefix.hpp"
#include "detector/proof/evidence.hpp"

namespace tallycast::detector {

struct Victim {
  Address address;
  /// Of the prefix's traffic, in bits or packets, whichever is further over its limit.
  double share = 0;
};

struct KindShare {
  TrafficKind kind;
  double share = 0;
};

/// As the packets state it, which may be forged.
struct SourceShare {
  Prefix prefix;
  /// It leaves out the narrower ones that are named too.
  double share = 0;
};

/// For people to read. No ban rests on it.
struct Findings {
  /// All are largest first.
  std::vector<Victim> victims;
  std::vector<KindShare> kinds;
  /// Of the traffic to the victims.
  std::vector<SourceShare> sources;
};

/// The rates before a flood: in all, and of the busiest addresses.
struct UsualTraffic {
  Rate total;
  std::map<Address, Rate> busiest;

  /// `samples` are in order of time and not empty.
  static UsualTraffic of(std::span<const Sample> samples, Time until);
};

/// If there are more than `most`, merges light samples with their neighbours in time, so that one of each run stands
/// for all of it. A run is short, so that a weak part of a flood keeps some samples beside a strong one.
void thin(std::vector<Sample>& samples, std::size_t most, const Rate& limit);
/// The median length of the intervals of the samples that have one.
Duration usual_interval(std::span<const Sample> samples);

/// Whether its traffic took all of its interval.
bool is_flow(const Sample& sample);
bool is_dated_flow(const Sample& sample);
/// When its traffic passed, however late it was reported.
Span passage_of(const Sample& sample);
/// A flow's record has all of its packets at its arrival. If the flows stay under the limit and the other samples pass
/// it, returns the samples with only as much of each flow as passed during their flood. Both are in order of time.
std::optional<std::vector<Sample>> with_flows_cut(std::span<const Sample> samples, const Rate& limit);

/// `samples` are in order of time. Returns those of the stretch in which they most exceed 0.8 of the limit.
std::span<const Sample> flood_in(std::span<const Sample> samples, const Rate& limit);

/// Whether it passes the limit over the window, and by more than a late tick or the chance of sampling explains.
bool is_sure_flood(const Span& traffic, const Rate& limit, Duration window = {});

/// Returns those from the moment at which a flood that still goes on most likely began.
std::span<const Sample> since_onset(std::span<const Sample> samples, const Rate& limit);

// The rest take a flood's samples, which are in order of time and not empty.

/// The flood's traffic, and about when it passed.
Span span_of(std::span<const Sample> flood);
/// An estimate by the samples' arrivals, and at least the rate over a span that holds their intervals. Leaves out what
/// came after `heard_until`, since some ingress's share of that is missing. Empty if too little is left.
std::optional<Rate> rate_of(std::span<const Sample> flood, Time heard_until);
/// Where no `victims` are known, it names the busiest addresses, but for those that kept their usual traffic
/// while that of the others rose.
Findings describe(std::span<const Sample> flood, const Rate& by, const std::set<Address>& victims = {},
                  const UsualTraffic& usual = {});

}  // namespace tallycast::detector
