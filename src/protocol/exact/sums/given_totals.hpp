// The totals that reads have had from witnesses, and that the replica's own may still lack.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/exact/sums/reads.hpp"
#include "protocol/exact/sums/segments.hpp"

namespace tallycast {

/// It has at most one entry for each key. Each segment has a table of its own, so that none takes long to grow.
class GivenTotals {
 public:
  /// Call in the order in which the answers are given.
  void note(std::uint32_t variable, std::span<const Key> keys, const Answer& answer);
  /// Whether `own`, which has the totals of these keys, may be behind an answer for any of them.
  [[nodiscard]] bool is_ahead_of(std::uint32_t variable, std::span<const Key> keys, const Answer& own);
  /// Frees the tables of whose answers the replica's own totals now hold all.
  void forget_covered(const Answer& own);

 private:
  struct Given {
    Counts total;
    Origin origin;
  };
  struct Table {
    absl::flat_hash_map<Key, Given> keys;
    Origin latest;
  };

  Table& table_of(std::uint32_t variable, Key key);

  /// By variable, and then by segment.
  std::vector<std::vector<Table>> tables_;
};

}  // namespace tallycast
