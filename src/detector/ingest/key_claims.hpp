// Keeps two nodes whose change files have diverged from giving one key two meanings.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "detector/ingest/claim_records.hpp"
#include "detector/ingest/returns.hpp"
#include "detector/ingest/reused_keys.hpp"

namespace tallycast::ingest {

/// What the cluster has confirmed to one replica about the keys of added prefixes. One thread at a time may use it.
class KeyClaims {
 public:
  /// `replica` must outlive it. `data_dir` is its folder, if it has one.
  KeyClaims(const Replica& replica, const Cluster& cluster, const std::filesystem::path& data_dir = {})
      : replica_(&replica),
        places_(cluster),
        reused_(replica, places_),
        note_file_(data_dir.empty() ? "" : data_dir / "confirmed-prefixes"),
        returns_(replica, places_) {}
  KeyClaims(const KeyClaims&) = delete;
  KeyClaims& operator=(const KeyClaims&) = delete;
  KeyClaims(KeyClaims&&) = delete;
  KeyClaims& operator=(KeyClaims&&) = delete;
  ~KeyClaims() = default;

  /// Claims the keys that are not confirmed yet, shard by shard, and records the returns. It blocks for a few
  /// acknowledgments, and about a second more if another node wants the same key, so do not call it from an Observer.
  ///
  /// True: no node has used or will use these keys for other prefixes. False: some shard did not answer within
  /// `limit`, so try again. Throws Error, naming the prefix, if another node has claimed a key for something else.
  [[nodiscard]] bool confirm(const PrefixTable& table, Duration limit);
  [[nodiscard]] std::set<Key> unconfirmed(const PrefixTable& table) const;
  /// `table`, for counting and reading.
  [[nodiscard]] PrefixTable usable(const PrefixTable& table) const;
  /// Keeps on disk that all keys of `table` are confirmed, if they are.
  void note_confirmed(const PrefixTable& table) const;
  /// `table`, for counting before the cluster can be asked. A claim is for good, so an earlier life's note will do.
  [[nodiscard]] PrefixTable usable_at_start(const PrefixTable& table) const;

  /// Throws Error if some node has claimed a key to which `table` gives no prefix, or may have counted for a prefix
  /// that was added again after `table` has it retired.
  void require_every_addition(const PrefixTable& table, Duration limit) const;
  /// The keys whose claims are not all for the prefix that `table` gives them. None if it has origins. Throws Error if
  /// the cluster does not answer.
  [[nodiscard]] std::set<Key> claimed_by_others(const PrefixTable& table, Duration limit) const;

 private:
  [[nodiscard]] bool claim(const PrefixTable& table, Duration limit);
  [[nodiscard]] std::vector<Counts> read_records(std::size_t count, Duration limit) const;

  const Replica* replica_;
  ClaimPlaces places_;
  ReusedKeys reused_;
  std::filesystem::path note_file_;
  std::map<Key, Prefix> confirmed_;
  Returns returns_;
};

}  // namespace tallycast::ingest
