// What an audit sees of sums: a witness's saved totals, a replica's own, or one answer.
#pragma once

#include <functional>

#include "protocol/exact/sums/saved_vector.hpp"
#include "sim/world/holdings.hpp"

namespace tallycast::sim {

class SumHoldings final : public Holdings {
 public:
  using Shows = std::function<bool(std::uint32_t variable, Key key)>;
  using Total = std::function<Counts(std::uint32_t variable, Key key)>;

  /// The vector must outlive it.
  SumHoldings(const SavedVector& vector, Shows shows, Total total)
      : vector_(&vector), shows_(std::move(shows)), total_(std::move(total)) {}

  [[nodiscard]] std::vector<UpdateId> positions() const override { return vector_->positions(); }
  [[nodiscard]] std::uint64_t number_of(const UpdateId& life) const override { return vector_->number_of(life); }
  [[nodiscard]] bool shows(std::uint32_t variable, Key key) const override { return shows_(variable, key); }
  [[nodiscard]] Counts total(std::uint32_t variable, Key key) const override { return total_(variable, key); }

 private:
  const SavedVector* vector_;
  Shows shows_;
  Total total_;
};

inline bool covers(const SavedVector& later, const SavedVector& earlier) {
  return std::ranges::all_of(earlier.positions(),
                             [&](const UpdateId& position) { return later.number_of(position) >= position.number; });
}

}  // namespace tallycast::sim
