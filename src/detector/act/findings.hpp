// Works out from sampled packets who is attacked, with what, and what would stop it. It has no I/O and no clock.
#pragma once

#include <optional>
#include <vector>

#include "detector/act/traffic_kind.hpp"
#include "detector/detect/rules.hpp"
#include "detector/ingest/prefix.hpp"
#include "detector/ingest/sampler.hpp"

namespace tallycast::act {

struct Victim {
  ingest::Address address;
  /// Of the prefix's traffic, in bits or packets, whichever is further over its limit.
  double share = 0;
};

struct KindShare {
  TrafficKind kind;
  double share = 0;
};

/// Traffic to drop.
struct Measure {
  ingest::Prefix prefix;
  /// Set if nearly all of it is of this kind.
  std::optional<TrafficKind> kind;
  friend bool operator==(const Measure&, const Measure&) = default;
};

struct Findings {
  /// Both are largest first.
  std::vector<Victim> victims;
  std::vector<KindShare> kinds;
  /// Empty while there are too few samples to act on. Later findings keep the earlier measures.
  std::vector<Measure> measures;
};

/// `samples` are the tracked prefix's, from any ingresses. They are left in order of time, and cut to those of the
/// flood. Empty if they show no flood. Once `before` has measures, only a flood that is beyond doubt counts, since what
/// is left after a blackhole is the neighbours' traffic.
std::optional<Findings> examine(std::vector<ingest::Sample>& samples, const detect::Rate& limit, Duration window,
                                const Findings& before);

}  // namespace tallycast::act
