// Which prefix each key of the traffic variable counts.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "detector/ingest/prefix.hpp"
#include "detector/ingest/prefix_list.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

/// The variable that counts bytes and packets for each prefix.
inline constexpr std::string_view kTrafficVariable = "traffic";

struct PrefixChange {
  enum class Kind : std::uint8_t {
    kAdd,
    kRetire,
    /// Only in files of release 0.3.0, which gave the keys of retired prefixes to new ones.
    kReclaim,
  };
  Kind kind = Kind::kAdd;
  Prefix prefix;
  /// For kReclaim: the key's total at the time, and that of the entry of "key-claims" which it takes over.
  Counts origin;
  Counts claims_origin;
  friend bool operator==(const PrefixChange&, const PrefixChange&) = default;
};

/// What the cluster's record of one spare key must show.
struct KeyClaim {
  Key key{};
  /// Empty for a reclaimed key that got no new prefix.
  std::optional<Prefix> prefix;
  /// What the record held when it was taken over for a reclaimed key.
  Counts origin;
  friend bool operator==(const KeyClaim&, const KeyClaim&) = default;
};

inline bool covers(const Counts& total, const Counts& part) {
  return total.bytes >= part.bytes && total.packets >= part.packets;
}

/// How often the cluster with this schema has been renumbered.
unsigned numbering_of(std::string_view schema);

/// Immutable, so any thread may read it. Copies share the base list.
///
/// The base list takes keys 0, 1, 2, ... in canonical order. Each prefix added later takes the next spare key.
/// A retired prefix keeps its key and its total. A key gets another meaning only in another numbering, which has
/// another schema, so that nothing counted or stored under one can be taken for the other.
class PrefixTable {
 public:
  /// Throws Error if there would be more than kMaxKeys keys.
  explicit PrefixTable(PrefixList base, std::uint32_t spare_keys = 0, unsigned numbering = 0);

  /// The base list with `history`, which is every change from the first. Throws Error if it does not begin with
  /// this table's changes(), adds a tracked prefix, retires an untracked one, or needs too many keys.
  [[nodiscard]] PrefixTable with_changes(std::span<const PrefixChange> history) const;
  /// For counting and reading: the keys `withheld` are not to be used yet, and the keys `emptied` have lost the
  /// counts of their former prefixes.
  [[nodiscard]] PrefixTable as_confirmed(std::set<Key> withheld, std::span<const Key> emptied) const;

  /// For VariableSpec::keys. Spare keys are included.
  [[nodiscard]] std::uint32_t keys() const { return base_keys() + spare_keys_; }
  /// For VariableSpec::schema. Changes do not alter it.
  [[nodiscard]] const std::string& schema() const { return schema_; }
  [[nodiscard]] std::uint32_t base_keys() const { return static_cast<std::uint32_t>(base_->size()); }
  [[nodiscard]] std::uint32_t spare_keys() const { return spare_keys_; }
  /// How many keys have a prefix.
  [[nodiscard]] std::uint32_t used_keys() const { return keys() - unused_keys(); }
  /// How many new prefixes can be added. A reclaimed key gets none, since counts of its old one may yet arrive.
  [[nodiscard]] std::uint32_t room() const { return origins_.empty() ? unused_keys() : 0; }
  [[nodiscard]] std::size_t retired_keys() const { return retired_.size(); }
  [[nodiscard]] const std::vector<PrefixChange>& changes() const { return changes_; }
  /// Differs between tables whose changes differ.
  [[nodiscard]] std::string changes_digest() const;

  /// One for each spare key that has been handed out, in that order.
  [[nodiscard]] const std::vector<KeyClaim>& claims() const { return claims_; }
  /// What each reclaimed key had counted for its former prefixes.
  [[nodiscard]] const std::map<Key, Counts>& origins() const { return origins_; }
  /// The part of a key's total that belongs to its present prefix.
  [[nodiscard]] Counts own_part(Key key, Counts total) const;
  /// Their traffic is counted nowhere, and their totals are not given.
  [[nodiscard]] const std::set<Key>& withheld() const { return withheld_; }

  /// The key of exactly this prefix, retired or not.
  [[nodiscard]] std::optional<Key> find(const Prefix& prefix) const;
  /// Empty for a spare key, which a node that has loaded more changes may already use.
  [[nodiscard]] std::optional<Prefix> prefix_of(Key key) const;
  /// A retired prefix matches no traffic.
  [[nodiscard]] bool retired(Key key) const { return retired_.contains(key); }
  /// The keys of `outer` and of every prefix inside it, retired or not, in the prefixes' canonical order.
  [[nodiscard]] std::vector<Key> keys_within(const Prefix& outer) const;
  /// The longest prefix that holds the address and is not retired. Takes microseconds: packets use Matcher.
  [[nodiscard]] std::optional<Key> longest_match(const Address& address) const;

 private:
  void apply(const PrefixChange& change);
  void reclaim(const PrefixChange& change);
  [[nodiscard]] std::uint32_t unused_keys() const {
    return static_cast<std::uint32_t>(spare_keys_ + reclaimed_ - granted_);
  }
  [[nodiscard]] bool has_base_prefix(std::size_t index) const {
    return !origins_.contains(Key{static_cast<std::uint32_t>(index)});
  }

  std::shared_ptr<const PrefixList> base_;
  std::uint32_t spare_keys_;
  std::string schema_;
  std::vector<PrefixChange> changes_;
  std::uint64_t changes_hash_ = 0;
  /// Reclaimed keys take these over in turn.
  std::vector<KeyClaim> claims_;
  std::size_t granted_ = 0;
  std::size_t reclaimed_ = 0;
  std::map<Key, Prefix> added_;
  std::map<Prefix, Key> added_keys_;
  std::set<Key> retired_;
  std::set<Key> withheld_;
  std::map<Key, Counts> origins_;
};

}  // namespace tallycast::ingest
