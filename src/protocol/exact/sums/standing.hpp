// Turning a witness's word about its totals into a proof on this node's clock.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/base/silence.hpp"
#include "protocol/exact/sums/timing.hpp"
#include "protocol/machine/machine.hpp"
#include "protocol/wire/sums_messages.hpp"
#include "tallycast/cluster.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// One reading of a witness's clock: it showed `shown` at some moment after this node's showed `sent`.
struct ClockReading {
  std::uint64_t run = 0;
  Time sent = kLongAgo;
  Time shown;

  static ClockReading of(const Reply& reply) {
    return {reply.standing.run, from_ns(reply.ticket.sent_ns), from_ns(reply.standing.at_ns)};
  }

  /// A time on this node's clock that is surely no later than the moment when the witness's showed `ns`.
  [[nodiscard]] Time earliest(std::int64_t ns) const {
    constexpr int kDriftDivisor = 1000;
    const Duration later = from_ns(ns) - shown;
    return sent + later - (std::chrono::abs(later) / kDriftDivisor);
  }
};

/// Whether an answer would have been fresh at the witness, as far as its age goes, but for its distance from the
/// others.
inline bool is_current(const Cluster& cluster, const Standing& standing) {
  return Duration(standing.at_ns - standing.current_ns - standing.slack_ns) <= cluster.tuning.freshness_bound;
}

inline Buffer to_bits(const std::vector<std::uint16_t>& publishers) {
  Buffer bits(publishers.empty() ? 0 : (publishers.back() / 8U) + 1);
  for (const std::uint16_t publisher : publishers) {
    bits[publisher / 8U] |= 1U << (publisher % 8U);
  }
  return bits;
}

inline std::vector<std::uint16_t> from_bits(const Buffer& bits) {
  std::vector<std::uint16_t> publishers;
  for (std::size_t publisher = 0; publisher < 8 * bits.size(); ++publisher) {
    if (((bits[publisher / 8] >> (publisher % 8)) & 1U) != 0) {
      publishers.push_back(static_cast<std::uint16_t>(publisher));
    }
  }
  return publishers;
}

/// Of totals that hold everything saved before `current`, on this node's clock. kLongAgo if nothing is proved.
/// Publishers are heard only through the witnesses, which last spoke at `listed`.
inline Freshness freshness_of(const Cluster& cluster, const Standing& standing, Time current, Time listed, Time now) {
  Freshness freshness{.silent_publishers = from_bits(standing.silent)};
  if (now - listed > sums::lists_last(cluster.tuning.freshness_bound)) {
    freshness.silent_publishers.clear();
    for (std::size_t id = 0; id < cluster.replicas.size(); ++id) {
      if (!cluster.replicas[id].retired) {
        freshness.silent_publishers.push_back(static_cast<std::uint16_t>(id));
      }
    }
  }
  freshness.holding_publishers = from_bits(standing.holding);
  if (current != kLongAgo) {
    freshness.age = std::max(now - current, Duration{});
    freshness.fresh = *freshness.age <= cluster.tuning.freshness_bound && has_enough_publishers(cluster, freshness);
  }
  return freshness;
}

}  // namespace tallycast
