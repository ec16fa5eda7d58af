// Which prefix each key of the traffic variable counts.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "detector/ingest/prefix.hpp"
#include "detector/ingest/prefix_list.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

struct PrefixChange {
  enum class Kind : std::uint8_t {
    kAdd,
    kRetire,
    /// Forgets a retired prefix, so that its key is spare again.
    kReclaim,
  };
  Kind kind = Kind::kAdd;
  Prefix prefix;
  /// For kReclaim: the key's total at the time, and that of the entry of "key-claims" which it takes over.
  Counts origin;
  Counts claims_origin;
  friend bool operator==(const PrefixChange&, const PrefixChange&) = default;
};

/// An entry of the variable "key-claims", and the prefix that it must show, counted from `origin`.
struct KeyClaim {
  Key entry{};
  Prefix prefix;
  Counts origin;
  /// The entry has served another prefix before.
  bool reused = false;
  friend bool operator==(const KeyClaim&, const KeyClaim&) = default;
};

/// Immutable, so any thread may read it. Copies share the base list.
///
/// The base list takes keys 0, 1, 2, ... in canonical order. Each prefix added later takes the next spare key.
/// A retired prefix keeps its key and its total, and gets both back if it is added again, until the key is reclaimed.
class PrefixTable {
 public:
  /// Throws Error if there would be more than kMaxKeys keys.
  explicit PrefixTable(PrefixList base, std::uint32_t spare_keys = 0);

  /// The base list with `history`, which is every change from the first. Throws Error if it does not begin with
  /// this table's changes(), adds a tracked prefix, retires an untracked one, or needs or reclaims too many keys.
  [[nodiscard]] PrefixTable with_changes(std::span<const PrefixChange> history) const;

  /// For VariableSpec::keys. Spare keys are included.
  [[nodiscard]] std::uint32_t keys() const { return base_keys() + spare_keys_; }
  /// For VariableSpec::schema. Changes do not alter it.
  [[nodiscard]] const std::string& schema() const { return schema_; }
  [[nodiscard]] std::uint32_t base_keys() const { return static_cast<std::uint32_t>(base_->size()); }
  /// How many keys have a prefix.
  [[nodiscard]] std::uint32_t used_keys() const { return keys() - spare_now(); }
  [[nodiscard]] std::size_t retired_keys() const { return retired_.size(); }
  [[nodiscard]] const std::vector<PrefixChange>& changes() const { return changes_; }

  /// Those that were retired longest ago come first.
  [[nodiscard]] std::vector<Key> retired_in_order() const;
  /// The entries of "key-claims" that the next reclaimed keys will take over. No more can be reclaimed at present.
  [[nodiscard]] std::vector<Key> next_claim_entries() const;
  /// One for each added prefix whose entry has not been taken over.
  [[nodiscard]] std::vector<KeyClaim> claims() const;
  /// What a key's counters held when it was last reclaimed. Its prefix's total is what they have gained since.
  [[nodiscard]] std::optional<Counts> origin(Key key) const;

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
  /// The handing out of one spare key.
  struct Grant {
    Key key{};
    Counts claims_origin;
    Prefix prefix;
  };

  void apply(const PrefixChange& change);
  void reclaim(const PrefixChange& change);
  [[nodiscard]] std::uint32_t spare_now() const {
    return static_cast<std::uint32_t>(spare_keys_ + reclaimed_ - granted_);
  }
  [[nodiscard]] bool has_base_prefix(std::size_t index) const {
    return !origins_.contains(Key{static_cast<std::uint32_t>(index)});
  }

  std::shared_ptr<const PrefixList> base_;
  std::uint32_t spare_keys_;
  std::string schema_;
  std::vector<PrefixChange> changes_;
  /// By entry of "key-claims", which are used in turn. A reclaimed key waits here for its prefix.
  std::vector<Grant> grants_;
  std::size_t granted_ = 0;
  std::size_t reclaimed_ = 0;
  std::map<Key, Prefix> added_;
  std::map<Prefix, Key> added_keys_;
  /// With the number of the change that retired each.
  std::map<Key, std::size_t> retired_;
  std::map<Key, Counts> origins_;
};

}  // namespace tallycast::ingest
