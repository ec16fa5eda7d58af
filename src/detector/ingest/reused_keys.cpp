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
  const auto is_blank = [](const Counts& record) { return record.bytes == 0 && record.packets % kMark.packets == 0; };
  const std::optional<Past> past =
      lost && std::ranges::all_of(*records, is_blank) ? judge_past(table, Clock::now() + limit) : Past::kRecorded;
  if (!past) {
    return false;
  }
  checked_ = table.claims();
  records_lost_ = lost;
  past_ = *past;
  emptied_.clear();
  return true;
}

std::optional<ReusedKeys::Past> ReusedKeys::judge_past(const PrefixTable& table, Time deadline) const {
  const Variable traffic = replica_->variable(kTrafficVariable);
  const Variable records = replica_->variable(kClaimsVariable);
  std::vector<Key> keys;
  for (const auto& [key, origin] : table.origins()) {
    if (places_->shard_of(key) == 0 && table.prefix_of(key)) {
      keys.push_back(key);
    }
  }
  const bool sees_all = std::erase_if(keys, [&](Key key) { return !traffic.subscribed(key); }) == 0;
  // The mark is read last, since another node may make it and then count.
  const Entry mark{places_->record(0), kMark};
  const auto totals = read_current(traffic, keys, deadline);
  const auto marked = read_current(records, {&mark.key, 1}, deadline);
  if (!totals || !marked) {
    return std::nullopt;
  }
  if (marked->front() != Counts{}) {
    return Past::kWiped;
  }
  // Release 0.4.0 counted with no mark. That shows where a total is more than any such backup could hold.
  const auto fits_backup = [&](const Counts& total, Key key) {
    return covers(raw(key) < table.base_keys() ? table.origins().at(key) : Counts{}, total);
  };
  const bool has_nothing = sees_all && std::ranges::count(*totals, Counts{}) == std::ssize(keys);
  if (!has_nothing && std::ranges::equal(*totals, keys, fits_backup)) {
    return Past::kUnknown;
  }
  return save_by(records, {&mark, 1}, deadline) ? std::optional(Past::kWiped) : std::nullopt;
}

void ReusedKeys::require_known_past() const {
  if (past_ == Past::kUnknown) {
    throw Error(
        "the totals of keys that release 0.3.0 reused would be forgotten. That is right if the folders are a backup "
        "from before the first added prefix, but they may also have begun afresh under release 0.4.0, which should "
        "then renumber them");
  }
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
                       [this](Key key) { return past_ != Past::kWiped || places_->shard_of(key) != 0; });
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
