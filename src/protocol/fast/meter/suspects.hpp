// What a meter notes of a few warm subjects beyond their sums: their ingresses, their entries' sizes, their samples.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

#include "protocol/base/fast_timers.hpp"
#include "protocol/fast/meter/evidence.hpp"
#include "protocol/fast/meter/region_map.hpp"

namespace tallycast::rates {

/// Makes room in a full map, so that the search is rare. Returns the highest level that gave way.
float drop_quietest(auto& map, std::uint64_t& dropped) {
  std::vector<std::pair<float, Subject>> levels;
  levels.reserve(map.size());
  for (const auto& [subject, kept] : map) {
    levels.emplace_back(kept.level, subject);
  }
  const auto last = levels.begin() + ((std::ssize(levels) - 1) / 8);
  std::ranges::nth_element(levels, last);
  std::for_each(levels.begin(), last + 1, [&](const auto& quiet) { dropped += map.erase(quiet.second); });
  return last->first;
}

/// A subject whose every record is looked at.
struct Suspect {
  /// What it needs of a record. Each bin in which that has traffic with exact times is an entry.
  struct Record {
    std::uint16_t ingress = 0;
    /// The sum of its entries' shares of the limit, and that of their squares.
    float share = 0;
    float squares = 0;
    Duration interval{};

    static Record of(DatedCounts counts, const Slice& slice, std::uint16_t ingress, float share) {
      const auto [first, second, third] = counts.shares();
      return {ingress, share, share * share * ((first * first) + (second * second) + (third * third)),
              slice.interval()};
    }
  };

  /// These three are of shares of the limit, with the older ones counting for less. The last may be empty.
  float level = 0;
  float squares = 0;
  std::vector<float> by_ingress;
  Time next_fade;
  /// The first two again. They wait for enough entries before they fade, or rare ones would never add up.
  float slow_level = 0;
  float slow_squares = 0;
  /// Its records since those last faded, and how many it had when it last gained one.
  unsigned records = 0;
  std::pair<unsigned, Time> gained;
  /// The longest interval of its records.
  Duration interval{};

  void add(const Record& record, bool notes_ingresses) {
    records += record.share > 0 ? 1 : 0;
    level += record.share;
    squares += record.squares;
    slow_level += record.share;
    slow_squares += record.squares;
    interval = std::max(interval, record.interval);
    if (notes_ingresses || !by_ingress.empty()) {
      by_ingress.resize(std::max<std::size_t>(by_ingress.size(), (record.ingress | 63U) + 1));
      by_ingress[record.ingress] += record.share;
    }
  }
  /// Halves what it has, every two and a half windows or intervals. The slow sums wait for `fewest` records.
  /// True once nothing is left that is worth keeping.
  bool fade(Duration window, unsigned fewest, Time now);
  /// How many entries of equal size the recent traffic amounts to.
  [[nodiscard]] std::uint8_t comparable_entries() const;
  [[nodiscard]] std::vector<IngressShare> top_ingresses() const;
  /// For RatePeak::regions. With one region it is zero.
  [[nodiscard]] std::uint64_t regions(const RegionMap& map) const;
};

/// Until when more counts like those of this coarse slice are expected.
inline Time coarse_until(const Slice& slice, Time now) { return now + (2 * slice.interval()) + timers::kLatenessShown; }

/// A subject that has had estimates from samples, or coarse counts: those whose intervals lie across bins.
struct Inexact {
  /// A bucket of shares of the limit that leaks a third of it. It keeps the proof between rare records.
  float level = 0;
  std::unique_ptr<InexactProof> proof;
  /// Until then its cells may lack some of its counts, so it is judged by its proof too.
  Time coarse_until = kLongAgo;
  /// The highest share of the limit that the proof can now show.
  float most = 0;
  bool awaits_review = false;
  /// Until then it is kept and listed at any rate.
  Time busiest_until = kLongAgo;
  /// Since its last review, on the common clock.
  DatedSum passed;
};

}  // namespace tallycast::rates
