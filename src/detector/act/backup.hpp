// A copy of the bans by hand among the cluster's totals, for when every actor has lost its disk. No action waits for
// it. Releases 0.2.0 and 0.3.0 kept all of their records there, so reading it also takes those over.
#pragma once

#include <functional>
#include <future>
#include <optional>
#include <span>
#include <vector>

#include "detector/act/board.hpp"
#include "detector/act/policy.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::act {

/// The counters that hold these bans by hand, from the variable's first key on.
std::vector<Counts> encode_backup(std::span<const ingest::Prefix> bans);
/// The orders and bans in force that `counters` hold, with stamps that any later record overrules. Old records name
/// sums by a hash and prefixes by a key, for which it needs the policy and the table.
std::vector<Record> decode_backup(std::span<const Counts> counters, const Policy& policy,
                                  const ingest::PrefixTable& table, Time now);
/// The file in which an actor of release 0.3.0 noted the records that it had yet to save, and its counters.
std::filesystem::path old_notes_in(const std::filesystem::path& folder);
std::vector<Counts> read_old_notes(const std::filesystem::path& folder);

/// A counter with one writer is a register: the writer publishes the difference between what it holds and what it
/// should hold, which wraps around. What a second writer spoils fails its check, and the next write mends it.
class Backup {
 public:
  explicit Backup(Variable variable);

  /// Empty until the replica has caught up.
  [[nodiscard]] std::optional<Reading> read() const { return variable_.read(keys_); }
  /// Takes one step toward holding these bans, and does not wait for it. True once the cluster holds them.
  bool keep(std::span<const ingest::Prefix> bans);

 private:
  Variable variable_;
  std::vector<Key> keys_;
  std::future<PublishResult> outcome_;
  Time last_outcome_;
};

}  // namespace tallycast::act
