// The only look that most entries get on arrival.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <span>

#include "protocol/base/pages.hpp"
#include "protocol/exact/ledger/search.hpp"
#include "protocol/wire/entries.hpp"
#include "tallycast/observer.hpp"

namespace tallycast {

/// Implements the Watch with no memory for ordinary keys. Each update gets a bar between zero and the step, and the
/// entries above it pass. The bars follow the golden ratio, so a steady key passes at nearly even intervals.
class Sampler {
 public:
  explicit Sampler(std::uint32_t keys) : is_marked_((keys / 64) + 1, Touch::kLater) {}

  void grow(std::uint32_t keys) { is_marked_.grow((keys / 64) + 1, Touch::kLater); }
  void take(const Columns& entries);
  /// What the Watch lets through of the entries last taken.
  [[nodiscard]] std::span<const Entry> passed(const Columns& entries);

  void set_step(Counts step);
  void set_marked(Key key, bool marked);

 private:
  /// Takes the false positives out of what the filter found.
  void refine(const Columns& entries, Bar bar);

  /// Zero until it is set: then every entry passes.
  Counts step_;
  std::uint32_t phase_ = 0;
  std::size_t passed_count_ = 0;
  absl::flat_hash_set<Key> marked_;
  /// Marks that have gone since the filter was last rebuilt.
  std::size_t gone_ = 0;
  KeyFilter filter_;
  /// A bit for each key. It is exact where the filter is crowded, and costs more cache misses where it is not.
  Pages<std::uint64_t> is_marked_;
  Found found_{};
  std::array<Entry, kMaxBlockEntries> passed_{};
};

}  // namespace tallycast
