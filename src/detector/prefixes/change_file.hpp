// Taking over the prefix changes of a cluster that a release before 0.7.0 made.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <span>

#include "detector/prefixes/key_log.hpp"

namespace tallycast::detector {

/// Where those releases recorded the claims of each spare key.
inline constexpr std::string_view kClaimsVariable = "key-claims";

/// The saved totals of such a cluster, as they concern one shard.
struct OldTotals {
  KeyRange keys;
  /// The claims of the spare keys, in order, as far as the shard or the file has any.
  std::vector<Counts> claims;
  /// Throws if it cannot answer.
  std::function<std::vector<Counts>(std::span<const Key>)> traffic;
};

/// One host's copy of the file in which those releases kept their changes. Copies may be out of date, or have
/// diverged, so a prefix gets a key that has been used only if the key's claims are for it.
class ChangeFile {
 public:
  /// A missing file holds no changes. Throws Error if it is empty, belongs to another base list, or was edited.
  ChangeFile(PrefixTable base, const std::filesystem::path& file);

  /// What it says, unchecked.
  [[nodiscard]] std::vector<KeyRecord> records() const;
  [[nodiscard]] std::size_t spare_keys_used() const { return slots_.size(); }

  /// The beginning of a shard's log. It reserves every key that has claims and to which the file gives no prefix that
  /// fits them. Throws Error if the file lacks a reuse of some key.
  [[nodiscard]] KeyLog first_import(const OldTotals& old) const;
  /// What this copy has to add for some keys, once others with up to `lines_imported` lines have led to `now`.
  /// A copy that differs from that, or from the `claims` of any shard, adds only what claims prove.
  /// The `settled` keys keep their states, since all its lines are older than any command.
  [[nodiscard]] KeyLog later_import(const PrefixTable& now, KeyRange keys, std::uint32_t lines_imported,
                                    std::span<const Counts> claims, const std::set<Key>& settled = {}) const;

 private:
  struct Entry {
    KeyRecord record;
    /// The last line that concerns it, from 1.
    std::uint32_t line = 0;
    bool is_reclaimed = false;
  };
  /// One total of kClaimsVariable. Release 0.3.0 passed them on in turn to the keys that it reclaimed.
  struct Slot {
    Key key{};
    /// What it held when it was passed on.
    Counts origin;
  };

  void read_line(std::string_view line, std::string& link);
  void apply(std::string_view verb, const Prefix& prefix, Counts origin, Counts claims_origin);
  [[nodiscard]] bool fits(std::span<const Counts> claims) const;
  void settle_origins(std::span<KeyRecord> reclaimed, const OldTotals& old, std::span<const Counts> claims) const;

  PrefixTable base_;
  std::map<Key, Entry> entries_;
  std::map<Prefix, Key> keys_;
  std::vector<Slot> slots_;
  std::uint32_t lines_ = 0;
  std::size_t granted_ = 0;
  std::size_t reclaimed_ = 0;
};

}  // namespace tallycast::detector
