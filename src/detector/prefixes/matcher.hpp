// Longest-prefix match at packet speed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <set>
#include <span>

#include "detector/prefixes/prefix.hpp"
#include "detector/prefixes/prefix_table.hpp"
#include "tallycast/types.hpp"

namespace tallycast::detector {

/// Out of every variable's range.
inline constexpr Key kNoKey{~std::uint32_t{0}};

/// Gives the answers of PrefixTable::longest_match. Immutable, and independent of the table once built.
/// Only a node that reads traffic needs one.
class Matcher {
 public:
  /// Lookups overlap their cache misses this many at a time.
  static constexpr std::size_t kBatch = 32;

  /// Set in the key of an address that is allowed, where the prefix that it counts for is not. kNoKey has it too.
  static constexpr std::uint32_t kSpared = 1U << 31U;
  static constexpr Key plain(Key key) { return key == kNoKey ? key : Key{raw(key) & ~kSpared}; }

  explicit Matcher(const PrefixTable& table, const std::set<Prefix>& allowed = {});

  /// Sets keys[i] for addresses[i], to kNoKey if nothing matches. Takes at most kBatch addresses, all of one family.
  void match(std::span<const Address> addresses, std::span<Key> keys) const;
  /// One address alone, which costs several times its share of a batch. Its key is plain.
  [[nodiscard]] Key match(const Address& address) const;

  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct Tables;
  std::shared_ptr<const Tables> tables_;
};

}  // namespace tallycast::detector
