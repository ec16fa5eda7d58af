// The rates that an application watches for, and how far overload can understate them.
#pragma once

#include <vector>

#include "tallycast/types.hpp"

namespace tallycast {

struct Rate {
  double bits_per_s = 0;
  double packets_per_s = 0;
  friend bool operator==(const Rate&, const Rate&) = default;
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
};

/// Under overload, publishers hold back the entries below their cuts. A shortfall is the most that a key's present rate
/// lacks because of that: one publisher's cut, or the sum of them all.
struct Shortfall {
  /// For a key with the general limit.
  Rate rate;
  /// For any key, as a share of the limit that the publishers were given for it.
  double share = 0;
  friend bool operator==(const Shortfall&, const Shortfall&) = default;
};

/// The shortfall's share stays under this, unless a publisher has more heavy entries in a tick than it may ever send.
inline constexpr double kMostShortfall = 0.09;

}  // namespace tallycast
