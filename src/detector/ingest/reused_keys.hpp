// Keys that release 0.3.0 gave from one prefix to another. Renumbering leaves a cluster with none.
#pragma once

#include <map>
#include <set>

#include "detector/ingest/claim_records.hpp"

namespace tallycast::ingest {

/// Finds out whether a table has all the reuse that the cluster has seen, and whether the totals still hold the counts
/// of the keys' former prefixes. It publishes only the mark that shard 0 has begun again from nothing.
class ReusedKeys {
 public:
  ReusedKeys(const Replica& replica, const ClaimPlaces& places) : replica_(&replica), places_(&places) {}

  /// For a table with no added prefix, and so no claim that could show that it is out of date.
  [[nodiscard]] bool check_there_are_none(Duration limit) const;
  /// For a table with origins. Both return and throw as KeyClaims::confirm.
  [[nodiscard]] bool check(const PrefixTable& table, Duration limit);

  /// Those that are not checked yet, and emptied ones unless the records show that nothing is left. Counting for these
  /// would hide the loss from the next node to start, or add to what a backup has of their former prefixes.
  [[nodiscard]] std::set<Key> unusable(const PrefixTable& table) const;
  /// The keys whose shards have lost what the former prefixes counted.
  [[nodiscard]] std::vector<Key> emptied(const PrefixTable& table) const;
  /// Throws Error if the totals may be those of either the former prefixes or the present ones.
  void require_known_past() const;

 private:
  /// What shard 0 has been through.
  enum class Past : std::uint8_t {
    /// Some records are left, or all.
    kRecorded,
    /// It began again from nothing.
    kWiped,
    /// That, or it is a backup from before the first claim.
    kUnknown,
  };

  [[nodiscard]] std::set<Key> unchecked(const PrefixTable& table) const;
  bool check_records(const PrefixTable& table, Duration limit);
  /// For records that hold no claim. Nothing if the cluster does not answer in time.
  [[nodiscard]] std::optional<Past> judge_past(const PrefixTable& table, Time deadline) const;

  const Replica* replica_;
  const ClaimPlaces* places_;
  std::vector<KeyClaim> checked_;
  bool records_lost_ = false;
  Past past_ = Past::kRecorded;
  /// For each shard that has been looked at.
  std::map<std::uint8_t, bool> emptied_;
};

}  // namespace tallycast::ingest
