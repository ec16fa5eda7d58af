// Rough rates of the busiest keys, for people to look at. Alerts never depend on them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/fast/rates/amount.hpp"

namespace tallycast::rates {

/// So many of the busiest keys by each counter are always among a survey's.
inline constexpr std::size_t kLeaders = 16;

/// Leaves the `most` with the highest rates, by bits and highest first. The leaders by packets are among them.
void keep_busiest(std::vector<KeyRate>& keys, std::size_t most);

/// Samples records by their size, and keeps the sample at a useful size.
class Survey {
 public:
  void add_totals(const Signal& signal, Time now);
  void add(const Slice& slice, Time now);
  /// The figures of a period, once it has ended.
  std::optional<RateSurvey> turn(Time now);
  /// The few keys, other than the `known`, that have had enough since the last call to rival the busiest for a moment.
  std::vector<Key> take_bursts(std::span<const Key> known);

 private:
  /// Counts of an interval that outlasts a period. They show at their mean rate for as long again.
  struct Lasting {
    /// Empty for the totals.
    std::optional<Key> key;
    Amount amount;
    Period shown;
  };

  void keep(const Lasting& lasting);
  /// Adds their part of the period to `amounts_`, and returns that of the totals.
  Amount take_lasting(Period period);

  std::optional<Time> began_;
  Counts total_;
  /// A record of this size is always taken, and a smaller one in proportion.
  Amount step_{1, 1};
  std::size_t taken_ = 0;
  std::uint32_t phase_ = 0;
  absl::flat_hash_map<Key, Amount> amounts_;
  /// Since take_bursts, and what the busiest keys of the last period would have in a moment.
  absl::flat_hash_map<Key, Amount> lately_;
  Amount rival_;
  std::vector<Lasting> lasting_;
};

}  // namespace tallycast::rates
