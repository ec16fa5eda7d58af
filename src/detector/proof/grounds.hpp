// The facts about a proved flood by which any actor, under any later rules, can say what it calls for.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "detector/policy/traffic_kind.hpp"
#include "tallycast/types.hpp"

namespace tallycast::act {

/// Those beside its figures.
struct Grounds {
  /// Its whole traffic, as a time at the limit. It would have passed that limit over any period up to this.
  Duration volume{};
  /// For a group's sum: the group's prefixes.
  std::vector<ingest::Prefix> members;
  /// Set once it has led to a diversion. No rules may then make it drop traffic outside these prefixes.
  std::optional<std::vector<ingest::Prefix>> droppable;
  /// Its packets were searched for filters, so having none means that only a blackhole will do.
  bool is_sifted = false;
  friend bool operator==(const Grounds&, const Grounds&) = default;
};

/// For each filter, until when its kind of traffic is known to have been part of the flood.
using FilterTimes = std::map<TrafficKind, Time>;

/// Drops the filters whose kinds were last seen before `since`, except the latest, and the times of what is no filter.
/// A wider filter takes the times of those that it covers.
void drop_ended_filters(std::vector<TrafficKind>& filters, FilterTimes& seen, Time since);

}  // namespace tallycast::act
