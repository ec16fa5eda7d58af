#include "bench/node/feeder.hpp"

#include <algorithm>

namespace tallycast::bench {

Feeder::Feeder(const Scenario& scenario, Replica& replica, const Variable& variable, Record& record)
    : scenario_(scenario),
      record_(record),
      shard_keys_(scenario.cluster),
      tape_(record.orders.tape_path.str(), scenario.ticks()),
      added_(scenario.cluster.shards),
      inlet_(replica, variable, tape_.adder_queue(), scenario.detect.hosts,
             // Both are cold, and with a pointer to each the two misses overlap.
             [this, &record](Time due, Time now) { before_tick(record.since_start(due), record.since_start(now)); }) {}

void Feeder::before_tick(Duration due, Duration now) {
  const std::span<const Feed> feeds = record_.feeds.items();
  if (!feeds.empty() && feeds.back().ticks == scenario_.ticks() && feeds.back().now >= scenario_.length) {
    record_.fed_all.store(true, std::memory_order_release);
  } else if (feeds.empty() || now > Duration{}) {
    feed(due, now);
  }
}

// Counting from `due` keeps a tick that is a little late from taking its successor's traffic too.
void Feeder::feed(Duration due, Duration now) {
  for (std::size_t shard = 0; shard < added_.size(); ++shard) {
    StreamRecord& stream = record_.streams.at(shard);
    __builtin_prefetch(std::to_address(stream.fed.items().end()));
    __builtin_prefetch(std::to_address(stream.updates.items().end()));
  }
  const std::int64_t passed = (due / kTick) + ((now - due) / kTick);
  Feed feed{due, now, static_cast<std::uint32_t>(std::clamp<std::int64_t>(passed, 0, scenario_.ticks()))};
  if (const std::span<const Feed> feeds = record_.feeds.items(); !feeds.empty()) {
    const Feed& before = feeds.back();
    feed.ticks = std::max(feed.ticks, before.ticks);
    tape_.play_floods({before.now, now}, due % kTick, [this](Duration at, std::span<const Key> keys, Counts counts) {
      mark(at);
      std::ranges::for_each(keys, [&](Key key) { add(key, counts); });
    });
    for (std::uint32_t tick = before.ticks; tick < feed.ticks; ++tick) {
      mark(feed.end_of(tick) - kTick);
      add_tick(tick);
    }
    inlet_.end_feed();
  }
  for (std::size_t shard = 0; shard < added_.size(); ++shard) {
    StreamRecord& stream = record_.streams.at(shard);
    feed.shards |= added_[shard] != stream.all_fed() ? 1U << shard : 0;
  }
  // Whoever sees a sum must find its feed.
  record_.feeds.push(feed);
  for (std::size_t shard = 0; shard < added_.size(); ++shard) {
    record_.streams.at(shard).fed.push(added_[shard]);
  }
}

void Feeder::add_tick(std::uint32_t tick) {
  if (added_.size() > 1) {
    std::ranges::for_each(tape_.read_tick(tick), [this](Entry entry) { add(entry.key, entry.counts); });
    return;
  }
  // One sum can stay in registers.
  Counts sum;
  for (const auto [key, counts] : tape_.read_tick(tick)) {
    inlet_.add(key, counts);
    sum += checksum_of(key, counts);
  }
  added_.front() += sum;
}

void Feeder::mark(Duration at) { inlet_.mark(record_.orders.start.load(std::memory_order_relaxed) + at); }

}  // namespace tallycast::bench
