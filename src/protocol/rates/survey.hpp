// Rough rates of the busiest keys, for people to look at. Alerts never depend on them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "protocol/rates/timeline.hpp"
#include "tallycast/rates.hpp"

namespace tallycast::rates {

/// Treats the entries that pass the sampler as a sample, and asks for a step that keeps the sample at a useful size.
class Survey {
 public:
  void add_totals(Counts totals) { total_ += totals; }
  /// True if a piece with this many entries is wanted. Under a heavy load most are not.
  bool wants(std::size_t entries);
  /// `step` is the sampler's for this key: {1, 1} if it is marked.
  void add_entry(const Entry& entry, Counts step);
  /// True if a period ended, so that step() may have changed.
  bool turn(Time now);

  [[nodiscard]] Counts step() const { return step_; }
  /// The figures of the last period, once.
  std::optional<RateSurvey> take() { return std::exchange(finished_, std::nullopt); }

 private:
  void publish(Duration span);

  std::optional<Time> began_;
  Counts step_{1, 1};
  Counts total_;
  std::size_t offered_ = 0;
  /// One piece in this many is looked at. Chosen at random, or the same publishers would always be left out.
  std::size_t one_in_ = 1;
  std::uint64_t random_ = 1;
  absl::flat_hash_map<Key, Amount> amounts_;
  std::optional<RateSurvey> finished_;
};

}  // namespace tallycast::rates
