// The records of one shard's keys, as its register holds them. docs/internals/wire.md gives the format.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "detector/prefixes/prefix_table.hpp"

namespace tallycast::detector {

struct KeyLog {
  std::vector<KeyRecord> records;
  /// How many lines of a ChangeFile they take account of.
  std::uint32_t lines_imported = 0;
  /// From decode(): how many of the records came with the first such lines.
  std::size_t first_imported = 0;

  /// The keys that were changed after that, perhaps by a command.
  [[nodiscard]] std::set<Key> changed_since_import() const;

  /// The bytes of two logs, one after the other, are those of a log with the records of both.
  [[nodiscard]] Buffer encode() const;
  /// Throws Error if the bytes are malformed.
  static KeyLog decode(Bytes bytes);
};

}  // namespace tallycast::detector
