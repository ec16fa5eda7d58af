#include "detector/node/apply/table_difference.hpp"

#include <algorithm>
#include <set>

#include "detector/policy/policy.hpp"
#include "detector/policy/prefix_search.hpp"

namespace tallycast::service {

using ingest::Prefix;
using ingest::PrefixChange;

std::vector<PrefixChange> changes_to(const ingest::PrefixList& wanted, const ingest::PrefixTable& table) {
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

// A ban rests on the longest prefix that holds it, and on which prefixes lie inside it.
std::vector<PrefixChange> put_off_for(std::span<const Prefix> bans, const ingest::PrefixTable& table,
                                      std::vector<PrefixChange>& changes) {
  const std::set<Prefix> banned(bans.begin(), bans.end());
  std::set<Prefix> holders;
  for (const Prefix& ban : bans) {
    if (const std::optional<Key> own = table.find(ban); !own || table.retired(*own)) {
      holders.insert(act::tracked_around(ban, table).value_or(ban));
    }
  }
  const auto rest = std::ranges::stable_partition(changes, [&](const PrefixChange& change) {
    return !holders.contains(change.prefix) && act::longest_around(banned, change.prefix) == nullptr;
  });
  std::vector<PrefixChange> put_off(rest.begin(), rest.end());
  changes.erase(rest.begin(), rest.end());
  return put_off;
}

}  // namespace tallycast::service
