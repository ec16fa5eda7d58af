// Counting traffic once that a router samples both as it arrives and as it leaves.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <utility>

#include "detector/inputs/pulse.hpp"
#include "detector/inputs/sflow.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// Several sides sample one stream of traffic. None sees a packet twice, and no packet is seen by more than two. So the
/// stream had at least as much as any side saw, and half of what all saw. The balance counts just that much.
class Balance {
 public:
  /// True if this sample adds to the count of the stream `way`.
  bool add(std::uint64_t way, std::uint64_t side, std::uint32_t rate, Time now);
  /// Whether the side has lately had more samples than chance would leave over.
  [[nodiscard]] bool is_busy(std::uint64_t way, std::uint64_t side, std::uint32_t rate) const;
  [[nodiscard]] bool has_several_sides(std::uint64_t way) const;
  /// Until then the sides differ so much by chance that the most of them is well over the stream's traffic.
  [[nodiscard]] bool is_long(std::uint64_t way, std::uint32_t rate) const;

 private:
  /// In packets since the stream began.
  struct Stream {
    std::int64_t counted = 0;
    std::int64_t counted_before_round = 0;
    /// No side is taken to be further behind than this.
    std::int64_t floor = 0;
    /// What all sides saw together.
    std::int64_t seen = 0;
    Time round_ends;
    unsigned sides = 0;
  };

  void make_room(Time now);

  absl::flat_hash_map<std::uint64_t, Stream> streams_;
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::int64_t> seen_by_side_;
};

/// Whether a sample enters the totals and rates, and whether it is evidence for a ban.
struct Worth {
  bool counts = true;
  bool proves = true;
};

/// The two directions are sampled independently, so only their sums can be compared. A sample's ports do not always
/// show its direction. Totals and rates then take the likeliest reading, and a ban only what holds in every reading.
class BothWays {
 public:
  struct Reading {
    Worth worth;
    /// The counts of this traffic are well over what its samples prove.
    bool may_count_twice = false;
    /// The sample is left out of the counts, though the ports do not show that another source has seen its traffic.
    bool may_count_half = false;
  };

  /// All sub-agents of one router have the same `router`. `key` is that of the sample's destination.
  Reading weigh(std::uint64_t router, const FlowSample& sample, Key key, Time now);

 private:
  /// What a router's samples have shown lately.
  struct Router {
    /// Anything but an arrival at the sample's own source; a departure from it; a sample with no port of arrival.
    Lately others;
    Lately departures;
    Lately no_input;
    /// Its last sample to a tracked prefix.
    Time tracked;
    /// Each of those signs makes new streams, which lack what came before. Until then only arrivals are evidence.
    Time lacks_past_until;

    void note(const FlowSample& sample, bool is_tracked, Time now);
  };

  bool seems_to_depart(std::uint64_t router, const FlowSample& sample, bool is_seen_twice);

  absl::flat_hash_map<std::uint64_t, Router> routers_;
  /// By router and source: the bundles of which the source may be a member. Zero is none.
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::array<std::uint64_t, 2>> bundles_;
  Balance counts_;
  /// For each tracked prefix, and for each address in one.
  Balance proofs_;
  Balance own_proofs_;
  /// By how many samples a stream's counts are ahead of its proof.
  absl::flat_hash_map<std::uint64_t, double> excess_;
};

}  // namespace tallycast::ingest
