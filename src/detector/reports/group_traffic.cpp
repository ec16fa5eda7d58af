#include "detector/reports/group_traffic.hpp"

#include <algorithm>

namespace tallycast::detector {
namespace {

/// Each read holds the replica's lock.
constexpr std::size_t kKeysInRead = 4096;
/// Older totals would show as a lull, and then as a burst. A rollup may take 2 s.
constexpr Duration kOldestTotals = std::chrono::seconds(3);
/// Witnesses that do not answer must not fail a whole scrape.
constexpr Duration kLongestAsking = std::chrono::seconds(1);

Counts minus(Counts all, Counts part) { return {all.bytes - part.bytes, all.packets - part.packets}; }

std::vector<Key> members_of(std::span<const Prefix> prefixes, const PrefixTable& table) {
  std::vector<Key> keys;
  for (const Prefix& prefix : prefixes) {
    std::ranges::copy(table.keys_within(prefix), std::back_inserter(keys));
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

}  // namespace

GroupCounts GroupTraffic::count(const std::shared_ptr<const Configuration>& configuration) {
  GroupCounts counts;
  if (!configuration->table->is_confirmed()) {
    return counts;
  }
  const Groups& groups = configuration->rules.policy.groups;
  const std::scoped_lock lock(mutex_);
  asks_until_ = Clock::now() + kLongestAsking;
  std::erase_if(counters_, [&](const auto& it) { return groups.named(it.first) == nullptr; });
  for (const Group& group : groups) {
    Counter& counter = counters_[group.name];
    if (!advance(counter)) {
      continue;
    }
    if (counter.configuration.lock() != configuration) {
      std::vector<Key> keys = members_of(group.prefixes, *configuration->table);
      const std::optional<Counts> base = base_of(keys, *configuration->table, counter);
      if (!base) {
        continue;
      }
      counter = {counter.counted, configuration, group.prefixes, std::move(keys), *base};
      advance(counter);
    }
    counts[group.name] = counter.counted;
  }
  return counts;
}

void GroupTraffic::follow(const std::shared_ptr<const Configuration>& configuration) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (lock && !counters_.empty() && std::exchange(followed_, configuration).lock() != configuration) {
    lock.unlock();
    count(configuration);
  }
}

std::optional<Counts> GroupTraffic::base_of(std::span<const Key> keys, const PrefixTable& table,
                                            const Counter& before) const {
  std::vector<Key> joined;
  std::vector<Key> left;
  std::ranges::set_difference(keys, before.keys, std::back_inserter(joined));
  std::ranges::set_difference(before.keys, keys, std::back_inserter(left));
  // A prefix that was added inside the group has been a member for all of its life.
  const std::vector<Key> inside = members_of(before.prefixes, table);
  const auto added = std::ranges::partition(joined, [&](Key key) { return !std::ranges::binary_search(inside, key); });
  const std::optional<Counts> moved_in = sum_of({joined.begin(), added.begin()});
  const std::optional<Counts> inherited =
      sum_of(added, [&table](Key key, Counts total) { return minus(total, table.own_part(key, total)); });
  const std::optional<Counts> moved_out = sum_of(left);
  if (!moved_in || !inherited || !moved_out) {
    return std::nullopt;
  }
  Counts base = minus(before.sum, *moved_out);
  base += *moved_in;
  return base += *inherited;
}

bool GroupTraffic::advance(Counter& counter) const {
  const std::optional<Counts> sum = sum_of(counter.keys);
  if (sum) {
    counter.counted += minus(*sum, counter.sum);
    counter.sum = *sum;
  }
  return sum.has_value();
}

std::optional<Counts> GroupTraffic::sum_of(std::span<const Key> keys,
                                           const std::function<Counts(Key, Counts)>& part) const {
  if (!std::ranges::all_of(keys, [this](Key key) { return traffic_.subscribed(key); })) {
    return std::nullopt;
  }
  Counts sum;
  for (std::size_t first = 0; first < keys.size(); first += kKeysInRead) {
    const std::span<const Key> some = keys.subspan(first, std::min(kKeysInRead, keys.size() - first));
    // Its own totals are withheld while a client has had later ones from a witness.
    OptionalReading reading = traffic_.read_local(some);
    reading = reading || Clock::now() > asks_until_ ? reading : traffic_.read(some);
    if (!reading || reading->freshness().age.value_or(Duration::max()) > kOldestTotals) {
      return std::nullopt;
    }
    for (auto key = some.begin(); const Counts& total : reading->even_if_stale()) {
      sum += part ? part(*key++, total) : total;
    }
  }
  return sum;
}

}  // namespace tallycast::detector
