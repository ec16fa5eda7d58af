// Which prefix each key of the traffic variable counts.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "detector/prefixes/prefix.hpp"
#include "detector/prefixes/prefix_list.hpp"
#include "protocol/wire/entries.hpp"
#include "tallycast/limits.hpp"

namespace tallycast::detector {

/// The variable that counts bytes and packets for each prefix.
inline constexpr std::string_view kTrafficVariable = "traffic";

/// What an operator asks for.
struct PrefixChange {
  enum class Kind : std::uint8_t { kAdd, kRetire };
  Kind kind = Kind::kAdd;
  Prefix prefix;
};

/// All that there is to say of one key. A later record of the key replaces it.
struct KeyRecord {
  enum class State : std::uint8_t {
    kTracked,
    kRetired,
    /// A release before 0.7.0 has used the key, and its prefix is gone or not known.
    kReserved,
  };
  Key key{};
  State state = State::kTracked;
  Prefix prefix;
  /// The part of the total that belongs to former prefixes, where release 0.3.0 has reused the key. A reserved key has
  /// its claims here instead: see is_claim_for().
  Counts counts;
  friend bool operator==(const KeyRecord&, const KeyRecord&) = default;
};

/// Before release 0.7.0, each node that used a spare key added (the prefix's hash, 1) to a total. The upper halves
/// of its counters served other ends.
inline std::uint32_t claims_in(const Counts& claims) { return static_cast<std::uint32_t>(claims.packets); }
inline bool is_claim_for(const Prefix& prefix, const Counts& claims) {
  return claims_in(claims) != 0 && static_cast<std::uint32_t>(claims.bytes - (prefix.hash() * claims_in(claims))) == 0;
}

inline bool covers(const Counts& total, const Counts& part) {
  return total.bytes >= part.bytes && total.packets >= part.packets;
}
inline bool holds(const KeyRange& range, Key key) { return raw(key) >= range.begin && raw(key) < range.end; }

/// How often the cluster with this schema has been renumbered.
unsigned numbering_of(std::string_view schema);

/// Immutable, so any thread may read it. Copies share their memory.
///
/// The base list takes keys 0, 1, 2, ... in canonical order. Each prefix added later takes the lowest free key.
/// A retired prefix keeps its key and its total. Within one history of the witnesses, no key changes its meaning.
class PrefixTable {
 public:
  /// Throws Error if there would be more than kMaxKeys keys.
  explicit PrefixTable(PrefixList base, std::uint32_t spare_keys = 0, unsigned numbering = 0);

  /// The records that make these changes. The last change of a prefix decides, and one that does nothing needs none.
  /// Throws Error if they retire an unknown prefix, or need too many keys.
  [[nodiscard]] std::vector<KeyRecord> plan(std::span<const PrefixChange> changes) const;
  /// It gains spare keys if the records need them. Throws Error for a key that no variable can have.
  [[nodiscard]] PrefixTable with(std::span<const KeyRecord> records) const;
  [[nodiscard]] PrefixTable with_changes(std::span<const PrefixChange> changes) const { return with(plan(changes)); }
  /// The same table, with these keys as the ones whose meaning the witnesses have yet to confirm.
  [[nodiscard]] PrefixTable with_unconfirmed(std::vector<KeyRange> ranges) const;

  /// For VariableSpec::keys. Spare keys are included.
  [[nodiscard]] std::uint32_t keys() const { return base_keys() + spare_keys_; }
  /// For VariableSpec::schema. Changes do not alter it.
  [[nodiscard]] const std::string& schema() const { return schema_; }
  [[nodiscard]] std::uint32_t base_keys() const { return static_cast<std::uint32_t>(base_->size()); }
  [[nodiscard]] std::uint32_t spare_keys() const { return spare_keys_; }
  /// How many new prefixes can be added before it has to grow.
  [[nodiscard]] std::uint32_t room() const;
  [[nodiscard]] std::size_t tracked_keys() const;
  [[nodiscard]] std::size_t retired_keys() const;
  /// The reserved keys that have claims, and so wait for their prefixes.
  [[nodiscard]] std::size_t nameless_keys() const;
  /// How many records have been applied.
  [[nodiscard]] std::size_t changes() const;
  /// Differs between tables that differ in any key.
  [[nodiscard]] std::string changes_digest() const;
  /// The latest of each key that has any, in key order.
  [[nodiscard]] std::vector<KeyRecord> records() const;
  /// Of the keys whose prefix is not the base list's.
  [[nodiscard]] std::vector<KeyName> names() const;
  /// Zero for any other key.
  [[nodiscard]] std::uint32_t name_of(Key key) const;

  /// No total may be given or published for a key until it is confirmed.
  [[nodiscard]] bool is_confirmed(Key key) const;
  [[nodiscard]] bool is_confirmed() const { return unconfirmed_.empty(); }
  /// The part of a key's total that belongs to its present prefix.
  [[nodiscard]] Counts own_part(Key key, Counts total) const;

  /// The key of exactly this prefix, retired or not. Shards that were restored from different times may each have
  /// given it one, and then only the lowest is used.
  [[nodiscard]] std::optional<Key> find(const Prefix& prefix) const;
  /// Empty for a free key.
  [[nodiscard]] std::optional<KeyRecord> record_of(Key key) const;
  /// Empty for a free key, which a node that has read more changes may already use, and for a reserved one.
  [[nodiscard]] std::optional<Prefix> prefix_of(Key key) const;
  /// A retired prefix matches no traffic.
  [[nodiscard]] bool retired(Key key) const;
  /// The keys of `outer` and of every prefix inside it, retired or not, in the prefixes' canonical order.
  [[nodiscard]] std::vector<Key> keys_within(const Prefix& outer) const;
  /// The longest prefix that holds the address and is not retired. Takes microseconds: packets use Matcher.
  [[nodiscard]] std::optional<Key> longest_match(const Address& address) const {
    return longest_around({address, address.width()});
  }
  /// The same for a whole prefix.
  [[nodiscard]] std::optional<Key> longest_around(const Prefix& prefix) const;
  /// Whether all that `earlier` has counted is under the right keys for this table. Only unconfirmed keys can differ.
  [[nodiscard]] bool keeps_keys_of(const PrefixTable& earlier) const;
  /// Where the counts belong that `earlier` gave to this key: with the same prefix, or else with the one around it.
  [[nodiscard]] std::optional<Key> heir_of(Key key, const PrefixTable& earlier) const;

 private:
  struct Changes;

  [[nodiscard]] bool is_added(const KeyRecord& record) const;
  [[nodiscard]] bool has_base_prefix(std::size_t index) const;

  std::shared_ptr<const PrefixList> base_;
  std::uint32_t spare_keys_;
  std::string schema_;
  std::shared_ptr<const Changes> changes_;
  std::vector<KeyRange> unconfirmed_;
};

}  // namespace tallycast::detector
