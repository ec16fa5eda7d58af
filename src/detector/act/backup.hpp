// A copy of the operators' orders among the cluster's totals. Each has its stamp, so it merges like any actor's board.
// No action waits for it. Releases 0.2.0 and 0.3.0 kept all of their records there, so reading it also takes those
// over.
#pragma once

#include <functional>
#include <future>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "detector/act/board.hpp"
#include "detector/act/policy.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::act {

/// The stamp of a record's copy. It is just before the record's own, which has more to say.
std::uint64_t stamp_in_backup(std::uint64_t stamp);
bool is_from_backup(const Record& record);

/// The counters that hold Board::orders(), or all bans and the newest of the rest. Records stay where `held` has them,
/// and new ones go to a place that depends on the writer, so that two writers spoil little.
std::vector<Counts> encode_backup(std::vector<Record> orders, std::span<const Counts> held, std::uint16_t writer);
/// The records that `counters` hold. Those of releases up to 0.4.0 get stamps that any later record overrules. The
/// oldest name sums by a hash and prefixes by a key, for which it needs the policy and the table. `wall` is the
/// time since 1970 at `now`. Up to 0.3.0 each actor had a bank of keys, and `owners` names those of the first banks.
std::vector<Record> decode_backup(std::span<const Counts> counters, const Policy& policy,
                                  const ingest::PrefixTable& table, Time now, Duration wall = {},
                                  std::span<const std::uint16_t> owners = {});
/// Unbans for those of the board's bans that a full backup shows to have been lifted, though it has no more room to say
/// so. Only for a lone actor, all of whose confirmed bans have been in the backup.
std::vector<Record> forgotten_unbans(std::span<const Counts> counters, const Board& board);
/// Release 0.2.0 named a prefix by its key, so its records must follow when the keys are renumbered.
std::optional<Key> key_named_by(const Counts& record);
Counts with_key(const Counts& record, Key key);
/// The file in which an actor of release 0.3.0 noted the records that it had yet to save, and its counters.
std::filesystem::path old_notes_in(const std::filesystem::path& folder);
std::vector<Counts> read_old_notes(const std::filesystem::path& folder);

/// A counter with one writer is a register: the writer publishes the difference between what it holds and what it
/// should hold, which wraps around. What a second writer spoils fails its check, and the next write mends it.
class Backup {
 public:
  Backup(Variable variable, std::uint16_t writer);

  struct Copy {
    std::vector<Counts> counters;
    /// It has all that was saved by then.
    Time time = kLongAgo;
  };
  /// Empty until the replica has caught up.
  [[nodiscard]] std::optional<Copy> read() const;
  /// A copy shows a write once it is stamped. So this is false while a write has no outcome, and after an unknown one
  /// until the witnesses vouch for a copy again.
  bool is_saved(const Copy& held);
  /// False while a write has no outcome, or the copy may lack it, so that its difference would be published twice.
  bool may_write(const Copy& held);
  /// True if the cluster holds the orders. If not, it publishes the difference, and does not wait for the outcome.
  /// `is_contested` says that another actor may be doing the same.
  bool keep(std::vector<Record> orders, const Copy& held, bool is_contested);

 private:
  void take_outcome();

  Variable variable_;
  std::uint16_t writer_;
  std::vector<Key> keys_;
  std::minstd_rand random_{std::random_device()()};
  std::future<PublishResult> outcome_;
  /// How long to hold back after the outcome. Two writers that mended a record together would spoil it again.
  Duration pause_{};
  Time last_outcome_;
  Time last_unknown_ = kLongAgo;
};

}  // namespace tallycast::act
