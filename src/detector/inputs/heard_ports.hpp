// The border ports of which a replica gets a router's samples, whether or not it counts them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <utility>

#include "tallycast/types.hpp"

namespace tallycast::detector {

struct HeardPort {
  Time last;
  /// Since the holder was last known to count the port too: how many samples have come, and when the first did.
  std::uint64_t samples = 0;
  Time first;
};

struct HeardPorts {
  /// A part, as in DatagramMark, and a port.
  using Name = std::pair<std::uint64_t, std::uint32_t>;
  static constexpr std::size_t kMost = 4096;

  void note(std::uint64_t part, std::uint32_t port, Time now) {
    if (all.size() < kMost || all.contains({part, port})) {
      HeardPort& heard = all[{part, port}];
      heard.first = heard.samples++ == 0 ? now : heard.first;
      heard.last = now;
    }
  }

  /// Whoever reads it removes those that have gone quiet.
  absl::flat_hash_map<Name, HeardPort> all;
};

}  // namespace tallycast::detector
