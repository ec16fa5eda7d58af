// Which prefix each key of the traffic variable counts.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "detector/ingest/prefix.hpp"
#include "detector/ingest/prefix_list.hpp"
#include "tallycast/types.hpp"

namespace tallycast::ingest {

struct PrefixChange {
  enum class Kind : std::uint8_t { kAdd, kRetire };
  Kind kind = Kind::kAdd;
  Prefix prefix;
  friend bool operator==(const PrefixChange&, const PrefixChange&) = default;
};

/// Immutable, so any thread may read it. Copies share the base list.
///
/// The base list takes keys 0, 1, 2, ... in canonical order. Each prefix added later takes the next spare key.
/// A key never changes meaning: a retired prefix keeps its key and its total, and gets both back if it is added again.
class PrefixTable {
 public:
  /// Throws Error if there would be more than kMaxKeys keys.
  explicit PrefixTable(PrefixList base, std::uint32_t spare_keys = 0);

  /// The base list with `history`, which is every change from the first. Throws Error if it does not begin with
  /// this table's changes(), adds a tracked prefix, retires an untracked one, or needs more spare keys.
  [[nodiscard]] PrefixTable with_changes(std::span<const PrefixChange> history) const;

  /// For VariableSpec::keys. Spare keys are included.
  [[nodiscard]] std::uint32_t keys() const { return base_keys() + spare_keys_; }
  /// For VariableSpec::schema. Changes do not alter it.
  [[nodiscard]] const std::string& schema() const { return schema_; }
  [[nodiscard]] std::uint32_t base_keys() const { return static_cast<std::uint32_t>(base_->size()); }
  /// The keys below this have a prefix.
  [[nodiscard]] std::uint32_t used_keys() const { return base_keys() + static_cast<std::uint32_t>(added_.size()); }
  [[nodiscard]] std::size_t retired_keys() const { return retired_.size(); }
  [[nodiscard]] const std::vector<PrefixChange>& changes() const { return changes_; }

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

  std::shared_ptr<const PrefixList> base_;
  std::uint32_t spare_keys_;
  std::string schema_;
  std::vector<PrefixChange> changes_;
  std::vector<Prefix> added_;
  std::map<Prefix, Key> added_keys_;
  std::set<Key> retired_;
};

}  // namespace tallycast::ingest
