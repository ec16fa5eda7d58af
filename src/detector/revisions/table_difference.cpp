#include "detector/revisions/table_difference.hpp"

#include <algorithm>
#include <set>

#include "detector/policy/policy.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::detector {
namespace {

/// A ban rests on this, the longest prefix that holds it, and on which prefixes lie inside it.
Prefix holder_of(const Prefix& ban, const PrefixTable& table) {
  return is_tracked(ban, table) ? ban : tracked_around(ban, table).value_or(ban);
}

}  // namespace

bool is_tracked(const Prefix& prefix, const PrefixTable& table) {
  const std::optional<Key> key = table.find(prefix);
  return key && !table.retired(*key);
}

std::vector<PrefixChange> changes_to(const PrefixList& wanted, const PrefixTable& table) {
  std::vector<PrefixChange> changes;
  std::vector<bool> stays(table.keys());
  for (std::size_t index = 0; index < wanted.size(); ++index) {
    if (const std::optional<Key> key = table.find(wanted[index]); key && !table.retired(*key)) {
      stays[raw(*key)] = true;
    } else {
      changes.push_back({PrefixChange::Kind::kAdd, wanted[index]});
    }
  }
  for (std::uint32_t number = 0; number < table.keys(); ++number) {
    const Key key{number};
    const std::optional<Prefix> prefix = stays[number] || table.retired(key) ? std::nullopt : table.prefix_of(key);
    // Shards that were restored from different times may have given a prefix a second key, which is not used.
    if (prefix && table.find(*prefix) == key) {
      changes.push_back({PrefixChange::Kind::kRetire, *prefix});
    }
  }
  return changes;
}

std::vector<PrefixChange> put_off_for(std::span<const Prefix> bans, const PrefixTable& table,
                                      std::vector<PrefixChange>& changes) {
  std::set<Prefix> banned;
  std::set<Prefix> holders;
  for (const Prefix& ban : bans) {
    // A ban that this table does not hold may rest on the very prefixes that are added.
    const Prefix holder = holder_of(ban, table);
    if ((holder != ban && holder.length() > 0) || is_filled(ban, table)) {
      banned.insert(ban);
      holders.insert(holder);
    }
  }
  const auto rest = std::ranges::stable_partition(changes, [&](const PrefixChange& change) {
    return !holders.contains(change.prefix) && longest_around(banned, change.prefix) == nullptr;
  });
  std::vector<PrefixChange> put_off(rest.begin(), rest.end());
  changes.erase(rest.begin(), rest.end());
  return put_off;
}

}  // namespace tallycast::detector
