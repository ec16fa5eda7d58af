#include "detector/ingest/prefix_table.hpp"

#include <fmt/format.h>

#include <algorithm>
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
  if (change.kind == PrefixChange::Kind::kRetire) {
    if (!key || !retired_.insert(*key).second) {
      throw Error(fmt::format("cannot retire {}: it is not tracked", change.prefix.to_string()));
    }
  } else if (key) {
    if (retired_.erase(*key) == 0) {
      throw Error(fmt::format("cannot add {}: it is already tracked", change.prefix.to_string()));
    }
  } else if (used_keys() == keys()) {
    throw Error(fmt::format("cannot add {}: all {} spare keys are in use", change.prefix.to_string(), spare_keys_));
  } else {
    added_keys_.emplace(change.prefix, Key{used_keys()});
    added_.push_back(change.prefix);
  }
  changes_.push_back(change);
}

std::optional<Key> PrefixTable::find(const Prefix& prefix) const {
  const std::size_t index = base_->lower_bound(prefix);
  if (index < base_->size() && (*base_)[index] == prefix) {
    return Key{static_cast<std::uint32_t>(index)};
  }
  const auto added = added_keys_.find(prefix);
  return added == added_keys_.end() ? std::nullopt : std::optional(added->second);
}

std::optional<Prefix> PrefixTable::prefix_of(Key key) const {
  if (raw(key) >= used_keys()) {
    return std::nullopt;
  }
  return raw(key) < base_keys() ? (*base_)[raw(key)] : added_[raw(key) - base_keys()];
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
    keys.push_back(Key{static_cast<std::uint32_t>(index)});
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
