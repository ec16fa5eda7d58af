// What is banned, and the routes that enforce it.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "detector/bans/author.hpp"
#include "detector/policy/response.hpp"
#include "detector/policy/traffic_kind.hpp"
#include "detector/prefixes/prefix.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// A prefix, or else the sum of a group, which gives only JSON lines.
struct BanTarget {
  std::optional<Prefix> prefix;
  std::string group;
  friend auto operator<=>(const BanTarget&, const BanTarget&) = default;
};

struct Route {
  Prefix prefix;
  /// Set for a Flowspec rule, which drops only this traffic. Empty for a blackhole or a diversion.
  std::optional<TrafficKind> filter;
  friend auto operator<=>(const Route&, const Route&) = default;
};

/// A ban that is in force, with those of its routes that a speaker has accepted.
struct Ban {
  Prefix prefix;
  bool by_hand = false;
  bool blackholed = false;
  std::vector<TrafficKind> filters;
  /// Not known for a ban of release 0.4.0 or before.
  std::optional<Time> started;
  /// Unless its flood is seen again. A ban by hand may have none.
  std::optional<Time> ends;
  /// Empty unless it has a response of its own.
  std::string response;
  bool diverted = false;
  Author author;
  /// The prefix that its order names, which a response may have widened or divided.
  std::optional<Prefix> ordered;
  /// False while its flood's ingresses are not heard, so that nothing shows whether the flood goes on.
  bool is_confirmed = true;
};

/// A prefix that no flood gets banned for a while.
struct Exemption {
  Prefix prefix;
  Time started;
  Time ends;
  bool is_over_limit = false;
  Author author;
  /// A wider prefix that is over its limit, and is not banned for this one's sake.
  std::optional<Prefix> spares;
};

/// A ban by hand that is out of force.
struct SuspendedBan : Ban {
  /// Only a restored register knows it. Otherwise the rules forbid it.
  bool is_restored = false;
};

/// Each list is in order of prefix.
struct BanList {
  std::vector<Ban> bans;
  std::vector<Exemption> exemptions;
  std::vector<SuspendedBan> suspended;
  /// It has every order that was confirmed before it was asked for.
  bool is_fresh = false;
};

}  // namespace tallycast::detector
