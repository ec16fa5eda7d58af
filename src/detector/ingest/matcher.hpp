// Longest-prefix match at packet speed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "detector/ingest/prefix.hpp"
#include "detector/ingest/prefix_table.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// Out of every variable's range.
inline constexpr Key kNoKey{~std::uint32_t{0}};

/// Gives the answers of PrefixTable::longest_match. Immutable, and independent of the table once built.
/// Only a node that reads traffic needs one.
class Matcher {
 public:
  /// Lookups overlap their cache misses this many at a time.
  static constexpr std::size_t kBatch = 32;

  explicit Matcher(const PrefixTable& table);

  /// Sets keys[i] for addresses[i], to kNoKey if nothing matches. Takes at most kBatch addresses, all of one family.
  void match(std::span<const Address> addresses, std::span<Key> keys) const;
  /// One address alone, which costs several times its share of a batch.
  [[nodiscard]] Key match(const Address& address) const;

  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Tables;
  std::shared_ptr<const Tables> tables_;
};

}  // namespace tallycast::ingest
