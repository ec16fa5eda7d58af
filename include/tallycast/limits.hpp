// The rates that an application watches for, and how far signals can understate them.
#pragma once

#include <cstdint>
#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

struct Rate {
  double bits_per_s = 0;
  double packets_per_s = 0;
  friend bool operator==(const Rate&, const Rate&) = default;
};

/// For a key whose meaning was given while the cluster ran: a hash of that meaning, other than zero. Signals and rates
/// carry it, and a meter leaves out the traffic of a replica that has another name for the key.
struct KeyName {
  Key key{};
  std::uint32_t name = 0;
};

/// The network-wide rate of each key that the application must not miss. A figure of zero means no limit.
struct Limits {
  struct Group {
    Rate limit;
    std::vector<Key> keys;
  };

  Rate general;
  /// Keys with limits of their own. Groups may overlap. The lowest figures hold for a key, the general ones included.
  std::vector<Group> groups;
  /// Limits on the sum of a group's keys, in the order of RateQuery::sums. The replica adds these up for the meters.
  std::vector<Group> sums;
  std::vector<KeyName> names;
};

/// A replica's signal leaves out the entries below its cut. The shortfall is the sum of all replicas' cuts, and so the
/// most that a key's measured rate lacks.
struct Shortfall {
  /// For a key with the general limit.
  Rate rate;
  /// For any key, as a share of the limit that the publishers were given for it.
  double share = 0;
  friend bool operator==(const Shortfall&, const Shortfall&) = default;
};

/// The shortfall's share stays under this while each replica's entries above that part of its share fit one frame.
inline constexpr double kMostShortfall = 0.09;

}  // namespace tallycast
