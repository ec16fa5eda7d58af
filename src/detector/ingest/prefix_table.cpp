#include "detector/ingest/prefix_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "detector/ingest/text.hpp"
#include "tallycast/cluster.hpp"

namespace tallycast::ingest {

unsigned numbering_of(std::string_view schema) {
  const std::size_t mark = schema.find('/');
  return mark == std::string_view::npos ? 0 : parse_number(schema.substr(mark + 1)).value_or(0);
}

PrefixTable::PrefixTable(PrefixList base, std::uint32_t spare_keys, unsigned numbering)
    : base_(std::make_shared<const PrefixList>(std::move(base))),
      spare_keys_(spare_keys),
      schema_("prefixes-1:" + base_->digest().substr(0, 32) + (numbering == 0 ? "" : fmt::format("/{}", numbering))) {
  if (base_->size() + spare_keys > kMaxKeys) {
    throw Error(fmt::format("{} prefixes and {} spare keys are more than the limit of {} keys", base_->size(),
                            spare_keys, kMaxKeys));
  }
}

PrefixTable PrefixTable::with_changes(std::span<const PrefixChange> history) const {
  const auto [ours, theirs] = std::ranges::mismatch(changes_, history);
  if (ours != changes_.end()) {
    throw Error(fmt::format("change {} ({}) is already in use here, but is missing or different in the new list",
                            ours - changes_.begin() + 1, ours->prefix.to_string()));
  }
  PrefixTable next = *this;
  for (const PrefixChange& change : history.subspan(changes_.size())) {
    next.apply(change);
  }
  return next;
}

PrefixTable PrefixTable::as_confirmed(std::set<Key> withheld, std::span<const Key> emptied) const {
  PrefixTable next = *this;
  next.withheld_ = std::move(withheld);
  for (const Key key : emptied) {
    next.origins_.at(key) = {};
  }
  return next;
}

void PrefixTable::apply(const PrefixChange& change) {
  const std::optional<Key> key = find(change.prefix);
  if (change.kind == PrefixChange::Kind::kReclaim) {
    reclaim(change);
  } else if (change.kind == PrefixChange::Kind::kRetire) {
    if (!key || !retired_.insert(*key).second) {
      throw Error(fmt::format("cannot retire {}: it is not tracked", change.prefix.to_string()));
    }
  } else if (key) {
    if (retired_.erase(*key) == 0) {
      throw Error(fmt::format("cannot add {}: it is already tracked", change.prefix.to_string()));
    }
  } else if (unused_keys() == 0) {
    throw Error(fmt::format("cannot add {}: all {} spare keys are in use", change.prefix.to_string(), spare_keys_));
  } else {
    if (granted_ < spare_keys_) {
      claims_.push_back({Key{base_keys() + static_cast<std::uint32_t>(granted_)}});
    }
    KeyClaim& grant = claims_[granted_++ % spare_keys_];
    grant.prefix = change.prefix;
    added_keys_.emplace(change.prefix, grant.key);
    added_.emplace(grant.key, change.prefix);
  }
  changes_.push_back(change);
  constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
  changes_hash_ = (changes_hash_ + change.prefix.hash() + raw(change.kind)) * kOddMultiplier;
}

void PrefixTable::reclaim(const PrefixChange& change) {
  const std::optional<Key> key = find(change.prefix);
  if (!key || unused_keys() == spare_keys_ || retired_.erase(*key) == 0) {
    throw Error(fmt::format("cannot reclaim the key of {}: it is not retired, or enough keys are spare",
                            change.prefix.to_string()));
  }
  added_keys_.erase(change.prefix);
  added_.erase(*key);
  origins_[*key] = change.origin;
  claims_[reclaimed_++ % spare_keys_] = {*key, std::nullopt, change.claims_origin};
}

std::string PrefixTable::changes_digest() const { return fmt::format("{:016x}", changes_hash_); }

Counts PrefixTable::own_part(Key key, Counts total) const {
  const auto found = origins_.find(key);
  const Counts origin = found == origins_.end() ? Counts{} : found->second;
  // Totals that lag may not have reached the origin.
  return covers(total, origin) ? Counts{total.bytes - origin.bytes, total.packets - origin.packets} : Counts{};
}

std::optional<Key> PrefixTable::find(const Prefix& prefix) const {
  const std::size_t index = base_->lower_bound(prefix);
  if (index < base_->size() && (*base_)[index] == prefix && has_base_prefix(index)) {
    return Key{static_cast<std::uint32_t>(index)};
  }
  const auto added = added_keys_.find(prefix);
  return added == added_keys_.end() ? std::nullopt : std::optional(added->second);
}

std::optional<Prefix> PrefixTable::prefix_of(Key key) const {
  if (raw(key) < base_keys() && has_base_prefix(raw(key))) {
    return (*base_)[raw(key)];
  }
  const auto added = added_.find(key);
  return added == added_.end() ? std::nullopt : std::optional(added->second);
}

std::vector<Key> PrefixTable::keys_within(const Prefix& outer) const {
  std::vector<Key> keys;
  auto added = added_keys_.lower_bound(outer);
  for (std::size_t index = base_->lower_bound(outer); index < base_->size(); ++index) {
    const Prefix prefix = (*base_)[index];
    if (!outer.contains(prefix)) {
      break;
    }
    for (; added != added_keys_.end() && added->first < prefix; ++added) {
      keys.push_back(added->second);
    }
    if (has_base_prefix(index)) {
      keys.push_back(Key{static_cast<std::uint32_t>(index)});
    }
  }
  for (; added != added_keys_.end() && outer.contains(added->first); ++added) {
    keys.push_back(added->second);
  }
  return keys;
}

std::optional<Key> PrefixTable::longest_match(const Address& address) const {
  for (unsigned cut = 0; cut <= address.width(); ++cut) {
    const std::optional<Key> key = find(Prefix(address, address.width() - cut));
    if (key && !retired(*key)) {
      return key;
    }
  }
  return std::nullopt;
}

}  // namespace tallycast::ingest
