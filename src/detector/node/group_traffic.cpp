#include "detector/node/group_traffic.hpp"

#include <algorithm>

namespace tallycast::service {
namespace {

/// Each read holds the replica's lock.
constexpr std::size_t kKeysInRead = 4096;
/// Older totals would show as a lull, and then as a burst. A rollup may take 2 s.
constexpr Duration kOldestTotals = std::chrono::seconds(3);
/// Witnesses that do not answer must not fail a whole scrape.
constexpr Duration kLongestAsking = std::chrono::seconds(1);

std::vector<Key> members_of(const act::Group& group, const ingest::PrefixTable& table) {
  std::vector<Key> keys;
  for (const ingest::Prefix& prefix : group.prefixes) {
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
  const act::Groups& groups = configuration->rules.policy.groups;
  const std::scoped_lock lock(mutex_);
  asks_until_ = Clock::now() + kLongestAsking;
  std::erase_if(counters_, [&](const auto& it) { return groups.named(it.first) == nullptr; });
  for (const act::Group& group : groups) {
    Counter& counter = counters_[group.name];
    if (!advance(counter)) {
      continue;
    }
    if (counter.configuration.lock() != configuration) {
      std::vector<Key> keys = members_of(group, *configuration->table);
      const std::optional<Counts> sum = sum_of(keys);
      if (!sum) {
        continue;
      }
      counter = {counter.counted, configuration, std::move(keys), *sum};
    }
    counts[group.name] = counter.counted;
  }
  return counts;
}

bool GroupTraffic::advance(Counter& counter) const {
  const std::optional<Counts> sum = sum_of(counter.keys);
  if (sum) {
    counter.counted += {sum->bytes - counter.sum.bytes, sum->packets - counter.sum.packets};
    counter.sum = *sum;
  }
  return sum.has_value();
}

std::optional<Counts> GroupTraffic::sum_of(std::span<const Key> keys) const {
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
    std::ranges::for_each(reading->even_if_stale(), [&](const Counts& total) { sum += total; });
  }
  return sum;
}

}  // namespace tallycast::service
