#include "detector/ingest/prefix_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "tallycast/cluster.hpp"

namespace tallycast::ingest {

PrefixTable::PrefixTable(PrefixList base, std::uint32_t spare_keys)
    : base_(std::make_shared<const PrefixList>(std::move(base))),
      spare_keys_(spare_keys),
      schema_("prefixes-1:" + base_->digest().substr(0, 32)) {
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

void PrefixTable::apply(const PrefixChange& change) {
  const std::optional<Key> key = find(change.prefix);
  if (change.kind == PrefixChange::Kind::kReclaim) {
    reclaim(change);
  } else if (change.kind == PrefixChange::Kind::kRetire) {
    if (!key || !retired_.emplace(*key, changes_.size()).second) {
      throw Error(fmt::format("cannot retire {}: it is not tracked", change.prefix.to_string()));
    }
  } else if (key) {
    if (retired_.erase(*key) == 0) {
      throw Error(fmt::format("cannot add {}: it is already tracked", change.prefix.to_string()));
    }
  } else if (spare_now() == 0) {
    throw Error(fmt::format("cannot add {}: all {} spare keys are in use", change.prefix.to_string(), spare_keys_));
  } else {
    if (granted_ < spare_keys_) {
      grants_.push_back({Key{base_keys() + static_cast<std::uint32_t>(granted_)}});
    }
    Grant& grant = grants_[granted_++ % spare_keys_];
    grant.prefix = change.prefix;
    added_keys_.emplace(change.prefix, grant.key);
    added_.emplace(grant.key, change.prefix);
  }
  changes_.push_back(change);
}

void PrefixTable::reclaim(const PrefixChange& change) {
  const std::optional<Key> key = find(change.prefix);
  if (!key || spare_now() == spare_keys_ || retired_.erase(*key) == 0) {
    throw Error(fmt::format("cannot reclaim the key of {}: it is not retired, or enough keys are spare",
                            change.prefix.to_string()));
  }
  added_keys_.erase(change.prefix);
  added_.erase(*key);
  origins_[*key] = change.origin;
  grants_[reclaimed_++ % spare_keys_] = {*key, change.claims_origin};
}

std::vector<Key> PrefixTable::retired_in_order() const {
  const auto retired = std::views::keys(retired_);
  std::vector<Key> keys(retired.begin(), retired.end());
  std::ranges::sort(keys, {}, [this](Key key) { return retired_.at(key); });
  return keys;
}

std::vector<Key> PrefixTable::next_claim_entries() const {
  std::vector<Key> entries;
  for (std::size_t grant = reclaimed_; grant < granted_; ++grant) {
    entries.push_back(Key{static_cast<std::uint32_t>(grant % spare_keys_)});
  }
  return entries;
}

std::vector<KeyClaim> PrefixTable::claims() const {
  std::vector<KeyClaim> claims;
  std::size_t grant = reclaimed_;
  for (const Key entry : next_claim_entries()) {
    claims.push_back({entry, grants_[raw(entry)].prefix, grants_[raw(entry)].claims_origin, grant++ >= spare_keys_});
  }
  return claims;
}

std::optional<Counts> PrefixTable::origin(Key key) const {
  const auto found = origins_.find(key);
  return found == origins_.end() ? std::nullopt : std::optional(found->second);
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
