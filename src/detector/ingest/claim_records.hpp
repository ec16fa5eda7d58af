// The variable "key-claims", in which nodes record what each spare key means.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "detector/ingest/prefix_table.hpp"
#include "protocol/shards/shard_map.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::ingest {

inline constexpr std::string_view kClaimsVariable = "key-claims";

/// Each shard has a topic of it, with a record for every spare key. Every replica must subscribe to all of them.
VariableSpec key_claims_variable(std::uint32_t spare_keys, std::uint8_t shards);

/// A claim adds (the prefix's hash, 1) to a record. Only the lower half of the second counter counts claims.
inline std::uint32_t claims_in(const Counts& record) { return static_cast<std::uint32_t>(record.packets); }
inline bool all_claims_are_for(const Prefix& prefix, const Counts& record) {
  return record.bytes == prefix.hash() * claims_in(record);
}
/// The upper half of a record's second counter adds up the bids, which are a count of 12 bits under 20 bits of the
/// hash.
inline std::uint32_t bids_in(const Counts& entry) { return static_cast<std::uint32_t>(entry.packets >> 32U); }
inline std::uint32_t bid_for(const Prefix& prefix) { return static_cast<std::uint32_t>(prefix.hash()) << 12U | 1U; }
inline bool all_for(const Prefix& prefix, std::uint32_t bids) { return bids == bid_for(prefix) * (bids & 0xFFFU); }
/// Until a record has a claim, the upper half of its first counter adds up pledges, which are made like bids.
inline std::uint32_t pledges_in(const Counts& record) { return static_cast<std::uint32_t>(record.bytes >> 32U); }
inline Counts pledge_for(const Prefix& prefix) { return {std::uint64_t{bid_for(prefix)} << 32U, 0}; }
/// A bid for no prefix: it adds to the hash in the bids, and not to their count.
inline constexpr Counts kMark{0, std::uint64_t{1} << 44U};
/// Throws the Error that says that a record has claims for another prefix than this.
[[noreturn]] void refuse_claim(const Prefix& prefix);

/// Which record serves each spare key. It is the one in the key's own shard, so that using a key needs no other shard.
/// Clusters that release 0.3.0 made have all their records in shard 0.
class ClaimPlaces {
 public:
  explicit ClaimPlaces(const Cluster& cluster);

  [[nodiscard]] std::uint32_t spare_keys() const { return spare_keys_; }
  /// Whether several shards have records.
  [[nodiscard]] bool spread() const { return spread_; }
  /// For a key of the traffic variable.
  [[nodiscard]] std::uint8_t shard_of(Key key) const { return shards_.shard_of(traffic_, key); }
  [[nodiscard]] std::uint8_t shard_of_record(std::uint32_t nth) const {
    return spread_ ? shard_of(Key{first_spare_ + nth}) : 0;
  }
  [[nodiscard]] Key record(std::uint32_t nth) const { return Key{(shard_of_record(nth) * spare_keys_) + nth}; }
  [[nodiscard]] std::vector<Key> first_records(std::size_t count) const;

 private:
  ShardMap shards_;
  std::uint32_t traffic_;
  std::uint32_t spare_keys_ = 0;
  std::uint32_t first_spare_ = 0;
  bool spread_ = false;
};

/// Totals that hold everything saved before this call, or nothing by the deadline. They need not be fresh, so far sites
/// get them too.
std::optional<std::vector<Counts>> read_current(const Variable& variable, std::span<const Key> keys, Time deadline);
/// Whether the entries were saved by the deadline.
bool save_by(const Variable& variable, std::span<const Entry> entries, Time deadline);

}  // namespace tallycast::ingest
