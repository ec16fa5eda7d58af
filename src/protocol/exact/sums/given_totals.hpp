// The totals that reads have had from witnesses, and that the replica's own may still lack.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "protocol/exact/sums/reads.hpp"

namespace tallycast {

/// For one variable. A publish that an answer has shown in one key may have counts in any other. So the replica's own
/// totals may be shown only if they are proved to hold each answer, or if the answer showed nothing that they lack.
class GivenTotals {
 public:
  /// Past so many keys, the oldest answers can only be proved to be held.
  static constexpr std::size_t kMostKeys = std::size_t{1} << 18U;
  using OwnTotal = absl::FunctionRef<Counts(Key)>;

  /// Call in the order in which the answers are given.
  void note(std::vector<Key> keys, const Answer& answer);
  /// Whether the replica's own totals may lack something that an answer has shown.
  [[nodiscard]] bool is_ahead_of(const Answer& own, OwnTotal own_total);
  /// Forgets the answers that the replica's own totals are proved to hold.
  void forget_covered(const Answer& own);
  [[nodiscard]] std::size_t keys() const { return keys_; }

 private:
  struct Given {
    std::vector<Key> keys;
    std::vector<Counts> totals;
    Origin origin;
    /// So many of the first totals have been found equal to the replica's own.
    std::size_t matched = 0;
  };

  void forget_oldest();

  /// Oldest first.
  std::deque<Given> answers_;
  std::size_t keys_ = 0;
  /// Of the last answer for which there was no room.
  std::optional<Origin> dropped_;
};

}  // namespace tallycast
