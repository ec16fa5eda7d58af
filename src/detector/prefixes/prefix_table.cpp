#include "detector/prefixes/prefix_table.hpp"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "detector/prefixes/text.hpp"
#include "protocol/wire/growth.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::detector {
namespace {

using enum KeyRecord::State;

std::uint64_t hash_of(const KeyRecord& record) {
  return Address::ipv6(record.prefix.hash(), (std::uint64_t{raw(record.key)} << 8U) | raw(record.state)).hash();
}

std::uint32_t name_for(const Prefix& prefix) { return std::max(static_cast<std::uint32_t>(prefix.hash()), 1U); }

}  // namespace

struct PrefixTable::Changes {
  absl::btree_map<Key, KeyRecord> records;
  absl::btree_set<std::pair<Prefix, Key>> added;
  /// The reserved keys, by the number of their claims and then by the sum of the hashes.
  std::map<std::uint32_t, std::map<std::uint64_t, Key>> claimed;
  std::size_t applied = 0;
  std::size_t retired = 0;
  std::size_t reserved = 0;
  std::size_t nameless = 0;
  std::uint32_t spare_keys_used = 0;
  std::uint64_t hash = 0;

  [[nodiscard]] std::optional<Key> claimed_for(const Prefix& prefix) const {
    for (const auto& [claims, by_sum] : claimed) {
      if (const auto found = by_sum.find(prefix.hash() * claims); claims != 0 && found != by_sum.end()) {
        return found->second;
      }
    }
    return std::nullopt;
  }
};

unsigned numbering_of(std::string_view schema) {
  const std::size_t mark = schema.find('/');
  return mark == std::string_view::npos ? 0 : parse_number(schema.substr(mark + 1)).value_or(0);
}

PrefixTable::PrefixTable(PrefixList base, std::uint32_t spare_keys, unsigned numbering)
    : base_(std::make_shared<const PrefixList>(std::move(base))),
      spare_keys_(spare_keys),
      schema_("prefixes-1:" + base_->digest().substr(0, 32) + (numbering == 0 ? "" : fmt::format("/{}", numbering))),
      changes_(std::make_shared<const Changes>()) {
  if (base_->size() + spare_keys > kMaxKeys) {
    throw Error(fmt::format("{} prefixes and {} spare keys are more than the limit of {} keys", base_->size(),
                            spare_keys, kMaxKeys));
  }
}

std::vector<KeyRecord> PrefixTable::plan(std::span<const PrefixChange> changes) const {
  std::vector<KeyRecord> records;
  absl::btree_map<Prefix, std::size_t> places;
  std::uint32_t next_free = base_keys();
  std::size_t keys_needed = 0;
  for (const auto& [kind, prefix] : changes) {
    const auto [place, is_first] = places.try_emplace(prefix, records.size());
    if (is_first) {
      if (const std::optional<Key> key = find(prefix)) {
        records.push_back(record_of(*key).value());
      } else if (kind == PrefixChange::Kind::kRetire) {
        throw Error(fmt::format("{} is not tracked, and so cannot be retired", prefix.to_string()));
      } else if (const std::optional<Key> own = changes_->claimed_for(prefix)) {
        records.push_back({*own, kTracked, prefix});
      } else {
        while (changes_->records.contains(Key{next_free})) {
          ++next_free;
        }
        records.push_back({Key{next_free++}, kTracked, prefix});
        ++keys_needed;
      }
    }
    records[place->second].state = kind == PrefixChange::Kind::kAdd ? kTracked : kRetired;
  }
  if (const std::uint32_t most = room() + kMaxKeys - keys(); keys_needed > most) {
    throw Error(
        fmt::format("there is room for {} more prefixes, not {}. To make room, stop the cluster and run `tallycast "
                    "prefixes renumber`, which can add them too",
                    most, keys_needed));
  }
  std::erase_if(records, [this](const KeyRecord& record) { return record == record_of(record.key); });
  return records;
}

PrefixTable PrefixTable::with(std::span<const KeyRecord> records) const {
  Changes next{.records = changes_->records, .applied = changes_->applied + records.size()};
  PrefixTable table = *this;
  for (const KeyRecord& record : records) {
    if (raw(record.key) >= kMaxKeys) {
      throw Error(fmt::format("a prefix change names key {}, and there can be {} keys", raw(record.key), kMaxKeys));
    }
    if (raw(record.key) >= table.keys()) {
      table.spare_keys_ = room_for(raw(record.key) + 1) - base_keys();
    }
    next.records.insert_or_assign(next.records.end(), record.key, record);
  }
  for (const auto& [key, record] : next.records) {
    if (is_added(record)) {
      next.added.emplace(record.prefix, key);
    } else if (record.state == kReserved) {
      next.claimed[claims_in(record.counts)][record.counts.bytes] = key;
      ++next.reserved;
      next.nameless += claims_in(record.counts) != 0 ? 1 : 0;
    }
    next.retired += record.state == kRetired ? 1 : 0;
    next.spare_keys_used += raw(key) >= base_keys() ? 1 : 0;
    next.hash += is_added(record) || record.state != kTracked ? hash_of(record) : 0;
  }
  table.changes_ = std::make_shared<const Changes>(std::move(next));
  return table;
}

PrefixTable PrefixTable::with_unconfirmed(std::vector<KeyRange> ranges) const {
  PrefixTable table = *this;
  table.unconfirmed_ = std::move(ranges);
  return table;
}

std::uint32_t PrefixTable::room() const { return spare_keys_ - changes_->spare_keys_used; }
std::size_t PrefixTable::changes() const { return changes_->applied; }
std::string PrefixTable::changes_digest() const { return fmt::format("{:016x}", changes_->hash); }
std::size_t PrefixTable::tracked_keys() const { return keys() - room() - changes_->retired - changes_->reserved; }
std::size_t PrefixTable::retired_keys() const { return changes_->retired; }
std::size_t PrefixTable::nameless_keys() const { return changes_->nameless; }

std::vector<KeyRecord> PrefixTable::records() const {
  std::vector<KeyRecord> records;
  records.reserve(changes_->records.size());
  for (const auto& [key, record] : changes_->records) {
    records.push_back(record);
  }
  return records;
}

std::vector<KeyName> PrefixTable::names() const {
  std::vector<KeyName> names;
  names.reserve(changes_->added.size());
  for (const auto& [prefix, key] : changes_->added) {
    names.push_back({key, name_for(prefix)});
  }
  return names;
}

std::uint32_t PrefixTable::name_of(Key key) const {
  const std::optional<KeyRecord> record = record_of(key);
  return record && is_added(*record) ? name_for(record->prefix) : 0;
}

bool PrefixTable::is_confirmed(Key key) const {
  return std::ranges::none_of(unconfirmed_, [key](const KeyRange& range) { return holds(range, key); });
}

bool PrefixTable::is_added(const KeyRecord& record) const {
  return record.state != kReserved && (raw(record.key) >= base_keys() || record.prefix != (*base_)[raw(record.key)]);
}

bool PrefixTable::has_base_prefix(std::size_t index) const {
  const auto found = changes_->records.find(Key{static_cast<std::uint32_t>(index)});
  return found == changes_->records.end() || (found->second.state != kReserved && !is_added(found->second));
}

Counts PrefixTable::own_part(Key key, Counts total) const {
  const auto found = changes_->records.find(key);
  const Counts origin = found == changes_->records.end() ? Counts{} : found->second.counts;
  // Totals that lag may not have reached the origin.
  return covers(total, origin) ? Counts{total.bytes - origin.bytes, total.packets - origin.packets} : Counts{};
}

std::optional<Key> PrefixTable::find(const Prefix& prefix) const {
  const std::size_t index = base_->lower_bound(prefix);
  if (index < base_->size() && (*base_)[index] == prefix && has_base_prefix(index)) {
    return Key{static_cast<std::uint32_t>(index)};
  }
  const auto added = changes_->added.lower_bound({prefix, Key{}});
  return added != changes_->added.end() && added->first == prefix ? std::optional(added->second) : std::nullopt;
}

std::optional<KeyRecord> PrefixTable::record_of(Key key) const {
  if (const auto found = changes_->records.find(key); found != changes_->records.end()) {
    return found->second;
  }
  return raw(key) < base_keys() ? std::optional(KeyRecord{key, kTracked, (*base_)[raw(key)]}) : std::nullopt;
}

std::optional<Prefix> PrefixTable::prefix_of(Key key) const {
  const std::optional<KeyRecord> record = record_of(key);
  return record && record->state != kReserved ? std::optional(record->prefix) : std::nullopt;
}

bool PrefixTable::retired(Key key) const {
  const auto found = changes_->records.find(key);
  return found != changes_->records.end() && found->second.state == kRetired;
}

std::vector<Key> PrefixTable::keys_within(const Prefix& outer) const {
  std::vector<Key> keys;
  std::optional<Prefix> last;
  const auto take = [&](const Prefix& prefix, Key key) {
    if (std::exchange(last, prefix) != prefix) {
      keys.push_back(key);
    }
  };
  auto added = changes_->added.lower_bound({outer, Key{}});
  const auto end = changes_->added.end();
  for (std::size_t index = base_->lower_bound(outer); index < base_->size(); ++index) {
    const Prefix prefix = (*base_)[index];
    if (!outer.contains(prefix)) {
      break;
    }
    for (; added != end && added->first < prefix; ++added) {
      take(added->first, added->second);
    }
    if (has_base_prefix(index)) {
      take(prefix, Key{static_cast<std::uint32_t>(index)});
    }
  }
  for (; added != end && outer.contains(added->first); ++added) {
    take(added->first, added->second);
  }
  return keys;
}

std::optional<Key> PrefixTable::longest_around(const Prefix& prefix) const {
  for (unsigned cut = 0; cut <= prefix.length(); ++cut) {
    const std::optional<Key> key = find(Prefix(prefix.address(), prefix.length() - cut));
    if (key && !retired(*key)) {
      return key;
    }
  }
  return std::nullopt;
}

bool PrefixTable::keeps_keys_of(const PrefixTable& earlier) const {
  const auto is_kept = [&](const auto& entry) {
    const std::optional<Prefix> was = earlier.prefix_of(entry.first);
    return !was || was == prefix_of(entry.first);
  };
  return earlier.is_confirmed() || changes_ == earlier.changes_ ||
         (std::ranges::all_of(earlier.changes_->records, is_kept) && std::ranges::all_of(changes_->records, is_kept));
}

std::optional<Key> PrefixTable::heir_of(Key key, const PrefixTable& earlier) const {
  const std::optional<Prefix> prefix = earlier.prefix_of(key);
  const std::optional<Key> same = prefix ? find(*prefix) : std::nullopt;
  return prefix && !same ? longest_around(*prefix) : same;
}

}  // namespace tallycast::detector
