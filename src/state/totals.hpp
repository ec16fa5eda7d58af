// One variable's counters.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "state/pages.hpp"
#include "tallycast/observer.hpp"
#include "wire/entries.hpp"

namespace tallycast {

/// A key's total is a 16-byte base plus a 4-byte residual. Nearly every entry touches only the residual, so the memory
/// that a merge walks is a quarter of the size. A residual that reaches the step spills into the base, and exactly
/// those entries are the ones that the Watch passes on.
class Totals final : public Watch {
 public:
  explicit Totals(std::uint32_t keys);

  /// Merges a block, all of it or none. Returns how many entries it had, or nothing if it is malformed.
  std::optional<std::uint32_t> merge(Bytes block, KeyRange keys);
  /// The entries of the last merge that the Watch lets through.
  [[nodiscard]] std::span<const Entry> passed() const { return passed_; }

  /// All entries of the last merge, added up.
  [[nodiscard]] Counts sum() const { return sum_; }

  [[nodiscard]] Counts get(Key key) const;
  [[nodiscard]] std::uint32_t keys() const { return static_cast<std::uint32_t>(bases_.size()); }

  void set_step(Counts step) override;
  void mark(Key key) override;
  void unmark(Key key) override;

  /// For installing a snapshot: zero every total, keeping the marks, and then add to some.
  void clear();
  void restore(std::span<const Entry> entries);

  /// Remembers the totals as they are now, so that they can be read out in steps while merging goes on.
  void freeze();
  /// Appends the frozen totals of the next `count` keys, leaving out zeros. Returns false after the last key.
  bool read_frozen(std::uint32_t count, std::vector<Entry>& out);

 private:
  struct Frozen {
    explicit Frozen(std::size_t keys) : residuals(keys, Touch::kNow) {}
    Pages<std::uint32_t> residuals;
    /// The old value of each base that has changed and is still to be read.
    absl::flat_hash_map<Key, Counts> bases;
    std::uint32_t next_key = 0;
  };

  void spill(Key key, Counts more);

  Pages<std::uint32_t> residuals_;
  Pages<Counts> bases_;
  /// A sum with any of these bits set does not stay in the residual.
  std::uint32_t guard_;
  bool pass_all_ = true;
  bool pristine_ = true;
  std::span<const Entry> passed_;
  Counts sum_;
  std::optional<Frozen> frozen_;
  std::array<Entry, kMaxBlockEntries> decoded_{};
  std::array<Entry, kMaxBlockEntries> spilled_{};
};

}  // namespace tallycast
