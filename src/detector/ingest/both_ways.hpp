// Counting traffic once that a router samples both as it arrives and as it leaves.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <tuple>

#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// The two directions are sampled independently, and the router may translate or unwrap what passes. So for each port
/// of arrival and each prefix, departures count only as far as they clearly outnumber the arrivals.
class BothWays {
 public:
  /// The router, the port of arrival, and the prefix's key.
  using Way = std::tuple<std::uint64_t, std::uint64_t, Key>;

  /// Whether the router has sampled any departure, with this sample. Until then its arrivals need no noting.
  bool samples_departures(std::uint64_t router, bool departs) {
    if (departs) {
      routers_.insert(router);
    }
    return routers_.contains(router);
  }

  void note_arrival(const Way& way, std::uint32_t rate, Time now) {
    if (leads_.size() == kMostWays) {
      leads_.clear();
    }
    Lead& lead = leads_[way];
    lead.age(now);
    lead.rate = rate;
    lead.packets += rate;
    lead.arrived[0] += rate;
  }

  /// True if the arrivals account for this departure.
  bool covers_departure(const Way& way, std::uint32_t rate, Time now) {
    const auto found = leads_.find(way);
    if (found == leads_.end()) {
      return false;
    }
    Lead& lead = found->second;
    lead.age(now);
    if (lead.packets <= -kChance * std::max(rate, lead.rate)) {
      return false;
    }
    lead.packets -= rate;
    return true;
  }

 private:
  /// Either direction may be ahead by this many samples. Equal streams then count under 2% too much.
  static constexpr std::int64_t kChance = 20;
  /// Arrivals may also be ahead by a whole batch, which sFlow holds for up to a second.
  static constexpr Duration kRound = std::chrono::milliseconds(1250);
  static constexpr std::size_t kMostWays = 400'000;

  /// By how much the arrivals are ahead, and their sampling rate.
  struct Lead {
    std::int64_t packets = 0;
    std::uint32_t rate = 0;
    /// In the present round and the one before.
    std::array<std::int64_t, 2> arrived{};
    Time round_ends;

    void age(Time now) {
      if (now >= round_ends) {
        arrived = {0, now < round_ends + kRound ? arrived[0] : 0};
        round_ends = now + kRound;
        packets = std::min(packets, std::max(arrived[1], 2 * kChance * rate));
      }
    }
  };

  absl::flat_hash_set<std::uint64_t> routers_;
  absl::flat_hash_map<Way, Lead> leads_;
};

}  // namespace tallycast::ingest
