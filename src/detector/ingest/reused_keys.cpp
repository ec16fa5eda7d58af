#include "detector/ingest/reused_keys.hpp"

#include <algorithm>
#include <array>

namespace tallycast::ingest {

bool ReusedKeys::check_there_are_none(Duration limit) const {
  // A claim of a record that had served before counted as this many, and the first record was the first to be reused.
  constexpr std::uint32_t kReusedWeight = 1U << 16U;
  if (places_->spread() || places_->spare_keys() == 0) {
    return true;
  }
  const auto first = read_current(replica_->variable(kClaimsVariable), std::array{Key{0}}, Clock::now() + limit);
  if (first && claims_in(first->front()) >= kReusedWeight) {
    throw Error(
        "other nodes have given retired prefixes' keys to new ones, and the file of prefix changes here lacks that; "
        "copy the file from a node that reports no such problem");
  }
  return first.has_value();
}

bool ReusedKeys::check(const PrefixTable& table, Duration limit) {
  if (checked_ != table.claims() && !check_records(table, limit)) {
    return false;
  }
  const Variable traffic = replica_->variable(kTrafficVariable);
  std::map<std::uint8_t, std::vector<Key>> by_shard;
  for (const Key key : unchecked(table)) {
    if (std::vector<Key>& keys = by_shard[places_->shard_of(key)]; traffic.subscribed(key)) {
      keys.push_back(key);
    }
  }
  // Totals only grow, so one that is below its origin shows a loss. The records, which lie in shard 0, go on showing
  // it after the totals have grown again.
  const auto reaches = [&](const Counts& total, Key key) { return covers(total, table.origins().at(key)); };
  for (const auto& [shard, keys] : by_shard) {
    if (const auto totals = read_current(traffic, keys, Clock::now() + limit)) {
      emptied_[shard] = (shard == 0 && records_lost_) || !std::ranges::equal(*totals, keys, reaches);
    }
  }
  return unchecked(table).empty();
}

bool ReusedKeys::check_records(const PrefixTable& table, Duration limit) {
  const auto records = read_current(replica_->variable(kClaimsVariable), places_->first_records(table.claims().size()),
                                    Clock::now() + limit);
  if (!records) {
    return false;
  }
  bool lost = false;
  for (std::size_t nth = 0; nth < records->size(); ++nth) {
    const auto& [key, prefix, origin] = table.claims()[nth];
    const Counts& record = (*records)[nth];
    if (prefix && all_claims_are_for(*prefix, {record.bytes - origin.bytes, record.packets - origin.packets})) {
      continue;
    }
    if (claims_in(record) < claims_in(origin) || (prefix && all_claims_are_for(*prefix, record))) {
      lost = true;
    } else if (prefix) {
      refuse_claim(*prefix);
    }
  }
  checked_ = table.claims();
  records_lost_ = lost;
  is_wiped_ = lost && std::ranges::all_of(*records, [](const Counts& record) { return record == Counts{}; });
  emptied_.clear();
  return true;
}

std::set<Key> ReusedKeys::unchecked(const PrefixTable& table) const {
  const bool records_agree = checked_ == table.claims();
  std::set<Key> keys;
  if (!records_agree) {
    std::ranges::transform(table.claims(), std::inserter(keys, keys.end()), &KeyClaim::key);
  }
  for (const auto& [key, origin] : table.origins()) {
    if (!records_agree || !emptied_.contains(places_->shard_of(key))) {
      keys.insert(key);
    }
  }
  return keys;
}

std::set<Key> ReusedKeys::unusable(const PrefixTable& table) const {
  std::set<Key> keys = unchecked(table);
  std::ranges::copy_if(emptied(table), std::inserter(keys, keys.end()),
                       [this](Key key) { return !is_wiped_ || places_->shard_of(key) != 0; });
  return keys;
}

std::vector<Key> ReusedKeys::emptied(const PrefixTable& table) const {
  std::vector<Key> keys;
  for (const auto& [key, origin] : table.origins()) {
    if (const auto found = emptied_.find(places_->shard_of(key)); found != emptied_.end() && found->second) {
      keys.push_back(key);
    }
  }
  return keys;
}

}  // namespace tallycast::ingest
