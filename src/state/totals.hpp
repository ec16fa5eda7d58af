// One variable's counters.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "state/bins.hpp"
#include "state/entry_queue.hpp"
#include "state/pages.hpp"
#include "state/sampler.hpp"

namespace tallycast {

/// Adding entries as they arrive would miss the cache on nearly every one. So they wait in bins, and a bin is added
/// when it has enough to use each cache line several times. A total is a 16-byte base plus a 4-byte residual, and a bin
/// touches little but the residuals. None of this shows: every read is exact.
class Totals final : public Watch {
 public:
  /// `history` is how many entries to keep for recall().
  explicit Totals(std::uint32_t keys, std::size_t history = 0);

  /// Merges a block, all of it or none. Returns how many entries it had, or nothing if it is malformed.
  std::optional<std::uint32_t> merge(Bytes block, KeyRange keys);
  /// Starts fetching what the next merges will write.
  void anticipate() const { queue_.prefetch_room(); }
  /// The entries of the last merge that the Watch lets through.
  [[nodiscard]] std::span<const Entry> passed() { return sampler_.passed(decoded_); }
  /// All entries of the last merge, added up.
  [[nodiscard]] Counts sum() const { return decoded_.sum; }
  /// Sorts the latest entries into their bins, and adds those that are full. Without it, merge() does so now and then.
  void work() const;

  /// Adds the key's bin first, which takes some tens of microseconds.
  [[nodiscard]] Counts get(Key key) const;
  /// Like get(), but the same few keys can be read again and again without emptying their bins.
  void read(std::span<const Key> keys, std::span<Counts> totals);
  [[nodiscard]] std::uint32_t keys() const { return static_cast<std::uint32_t>(bases_.size()); }

  void set_step(Counts step) override { sampler_.set_step(step); }
  void mark(Key key) override { sampler_.set_marked(key, true); }
  void unmark(Key key) override { sampler_.set_marked(key, false); }
  void recall(std::span<const Key> keys, std::size_t updates,
              const std::function<void(std::size_t, const Entry&)>& take) const override {
    queue_.recall(keys, updates, take);
  }

  /// For installing a snapshot: zero every total, keeping the marks, and then add to some.
  void clear();
  void restore(const Columns& entries);

  /// Remembers the totals as they are now, so that they can be read out in steps while merging goes on.
  void freeze();
  /// Appends the frozen totals of the next `count` keys, leaving out zeros. Returns false after the last key.
  bool read_frozen(std::uint32_t count, std::vector<Entry>& out);

 private:
  struct Frozen {
    /// The old value of each base that has changed and is still to be read.
    absl::flat_hash_map<Key, Counts> bases;
    std::uint32_t next_key;
  };

  // These change where counts are kept, and no total.
  void add_to_base(std::uint32_t key, Counts counts) const;
  void add_bin(std::size_t bin) const;

  Pages<std::uint32_t> residuals_;
  Pages<Counts> bases_;
  EntryQueue queue_;
  /// How far the queue has been sorted into the bins.
  mutable std::uint64_t sorted_ = 0;
  mutable Bins bins_;
  mutable std::optional<Frozen> frozen_;
  /// Kept from one freeze to the next, because touching fresh memory would stall the node.
  std::optional<Pages<std::uint32_t>> frozen_residuals_;
  bool pristine_ = true;
  Columns decoded_;
  Sampler sampler_;
};

}  // namespace tallycast
