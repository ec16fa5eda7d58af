// One variable's counters.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/base/pages.hpp"
#include "protocol/exact/ledger/entry_queue.hpp"
#include "protocol/exact/ledger/sampler.hpp"

namespace tallycast {

/// Adding entries as they arrive would miss the cache on nearly every one. So they queue, and are added in batches
/// that use each cache line several times. A total is a 16-byte base plus a 4-byte residual, and a batch
/// touches little but the residuals. None of this shows: every read is exact.
class Totals final : public Watch {
 public:
  /// `random` staggers the batches of nodes that share a machine.
  explicit Totals(std::uint32_t keys, std::uint64_t random = 0);

  /// From now on passed() gives the keys below this too. It hides those that the application has not learned of.
  void show(std::uint32_t keys);
  [[nodiscard]] bool is_shown() const { return shown_ > 0; }

  /// Merges a block, all of it or none, and makes room for its keys if they are in the range. Returns how many entries
  /// it had, or nothing if it is malformed.
  /// With `wanted`, the entries of other keys are left out, and not counted.
  std::optional<std::uint32_t> merge(Bytes block, KeyRange keys, const std::function<bool(Key)>& wanted = {});
  /// Starts fetching what the next merges will write.
  void anticipate() const { queue_.prefetch_room(); }
  /// The entries of the last merge that the Watch lets through.
  [[nodiscard]] std::span<const Entry> passed();
  /// All entries of the last merge, added up.
  [[nodiscard]] Counts sum() const { return decoded_.sum; }

  /// These two first empty the keys' parts of the queue, each in up to a tenth of a millisecond.
  [[nodiscard]] Counts get(Key key) const;
  void read(std::span<const Key> keys, std::span<Counts> totals) const;
  /// Those that it has room for. Any other's total is zero.
  [[nodiscard]] std::uint32_t keys() const { return static_cast<std::uint32_t>(bases_.size()); }

  void set_step(Counts step) override { sampler_.set_step(step); }
  void mark(Key key) override { sampler_.set_marked(key, true); }
  void unmark(Key key) override { sampler_.set_marked(key, false); }

  /// For installing a snapshot: zero every total, keeping the marks, and then add to some.
  void clear();
  void restore(Key key, Counts counts) {
    pristine_ = false;
    if (raw(key) >= keys()) {
      grow(raw(key) + 1);
    }
    bases_[raw(key)] += counts;
  }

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

  void grow(std::uint32_t keys);
  /// Counts that are too large to pack skip the queue, which has only a marker for them.
  void add_large();
  // These change where counts are kept, and no total.
  void add_to_base(std::uint32_t key, Counts counts) const;
  void add_queued(std::size_t part) const;
  void add_all_queued() const;

  Pages<std::uint32_t> residuals_;
  Pages<Counts> bases_;
  std::uint64_t random_;
  mutable EntryQueue queue_;
  mutable std::optional<Frozen> frozen_;
  /// Kept from one freeze to the next, because touching fresh memory would stall the node.
  std::optional<Pages<std::uint32_t>> frozen_residuals_;
  bool pristine_ = true;
  std::uint32_t shown_;
  std::vector<Entry> shown_entries_;
  OwnColumns decoded_;
  Sampler sampler_;
};

}  // namespace tallycast
