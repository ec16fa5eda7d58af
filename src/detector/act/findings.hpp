// Describes a flood from sampled packets: who is attacked, how hard, and with what. It has no I/O and no clock.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "detector/act/evidence.hpp"
#include "detector/act/traffic_kind.hpp"
#include "detector/ingest/prefix.hpp"

namespace tallycast::act {

/// A victim that would need more Flowspec rules than this is blackholed.
inline constexpr std::size_t kMostFilters = 4;

struct Victim {
  ingest::Address address;
  /// Of the prefix's traffic, in bits or packets, whichever is further over its limit.
  double share = 0;
};

struct KindShare {
  TrafficKind kind;
  double share = 0;
};

/// For people to read. No ban rests on it.
struct Findings {
  /// Both are largest first.
  std::vector<Victim> victims;
  std::vector<KindShare> kinds;
};

/// `samples` are in order of time. Returns those of the stretch in which they most exceed 0.8 of the limit.
std::span<const ingest::Sample> flood_in(std::span<const ingest::Sample> samples, const detect::Rate& limit);

// The rest take what flood_in() returned, which must not be empty.

/// The flood's traffic, and about when it passed.
Span span_of(std::span<const ingest::Sample> flood);
/// Leaves out what came after `heard_until`, since some ingress's share of that is missing. Empty if too little is
/// left.
std::optional<detect::Rate> rate_of(std::span<const ingest::Sample> flood, Time heard_until);
Findings describe(std::span<const ingest::Sample> flood, const detect::Rate& limit);
/// Whether the busiest address, from the start of its own flood until `known`, is over the limit by itself.
bool has_victim(std::span<const ingest::Sample> flood, const detect::Rate& limit, Time known);
/// The narrowest prefix that takes nearly all of the flood, and enough of it to be over the limit.
ingest::Prefix narrowest(std::span<const ingest::Sample> flood, const detect::Rate& limit);

struct Proposal {
  /// Largest first. Each is over the limit by itself, as far as the flood's own span shows.
  std::vector<TrafficKind> kinds;
  /// What they leave is under the limit.
  bool suffices = false;
  /// The flood has nothing but the first.
  bool is_whole = false;
};
/// Further kinds to drop beside `filters`, up to kMostFilters in all.
Proposal propose(std::vector<TrafficKind> filters, std::span<const ingest::Sample> flood, const detect::Rate& limit);

/// Filters only grow while a ban lasts, and a blackhole, which has none, stays one.
std::vector<TrafficKind> joined_filters(std::vector<TrafficKind> filters, const std::vector<TrafficKind>& more);

}  // namespace tallycast::act
