// Reads the orders as releases before 0.7.0 kept them: as records in the actors' files, and in a variable among the
// totals. Releases 0.2.0 and 0.3.0 also kept in that variable what their outputs had been told.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "detector/bans/board.hpp"
#include "detector/policy/policy.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::detector {

inline constexpr std::string_view kOldVariable = "actions";

/// The orders among the records. Each prefix counts as a run whose orders are numbered by their stamps, so the latest
/// stands, whichever actor converts which file, and whenever it does.
OrderSet convert_old_orders(std::span<const OutputRecord> records);

struct OldBackup {
  /// The oldest records name sums by a hash, and prefixes by a key.
  const Policy* policy = nullptr;
  const PrefixTable* table = nullptr;
  /// Up to 0.3.0 each actor had a bank of keys.
  std::vector<std::uint16_t> actors;
  /// Whose the notes are.
  std::uint16_t reader = 0;

  /// Records of releases up to 0.4.0 get stamps that any later record overrules. `wall` is the time since 1970 at
  /// `now`.
  [[nodiscard]] std::vector<OutputRecord> decode(std::vector<Counts> counters, std::span<const Counts> notes, Time now,
                                                 Duration wall) const;
};

bool has_old_backup(const Cluster& cluster);
/// Empty until the replica has caught up.
std::optional<std::vector<Counts>> read_old_backup(const Replica& replica);
/// Release 0.2.0 named a prefix by its key, so its records must follow when the keys are renumbered.
std::optional<Key> key_named_by(const Counts& record);
Counts with_key(const Counts& record, Key key);
/// The file in which an actor of release 0.3.0 noted the records that it had yet to save, and its counters.
std::filesystem::path old_notes_in(const std::filesystem::path& folder);
std::vector<Counts> read_old_notes(const std::filesystem::path& folder);

}  // namespace tallycast::detector
