#include "bench/node/feeder.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tallycast::bench {

Feeder::Feeder(const Scenario& scenario, const Variable& variable, Record& record)
    : scenario_(scenario),
      record_(record),
      shard_keys_(scenario.cluster),
      tape_(record.orders.tape_path.str(), scenario.ticks()),
      adder_(variable.make_adder(tape_.adder_queue())),
      shards_(scenario.cluster.shards) {
  if (const std::string path = record.orders.journal_path.str(); !path.empty()) {
    journal_.emplace(path, MemoryFile::Access::kReadWrite);
  }
}

void Feeder::on_tick(Time due, Time now) {
  for (std::size_t i = 0; i < shards_.size(); ++i) {
    if (!shards_[i].complete() && !std::exchange(shards_[i].holding, true)) {
      record_.streams.at(i).holds.push({last_tick_, kNever});
    }
  }
  last_tick_ = record_.since_start(now);
  const std::span<const Feed> feeds = record_.feeds.items();
  const bool ended = !feeds.empty() && feeds.back().ticks == scenario_.ticks() && feeds.back().now >= scenario_.length;
  if (ended) {
    record_.drained.store(std::ranges::all_of(shards_, &Shard::drained), std::memory_order_relaxed);
  } else if (feeds.empty() || last_tick_ > Duration{}) {
    feed(record_.since_start(due), last_tick_);
  }
}

// Counting from `due` keeps a tick that is a little late from taking its successor's traffic too.
void Feeder::feed(Duration due, Duration now) {
  const std::int64_t passed = (due / kTick) + ((now - due) / kTick);
  Feed feed{due, now, static_cast<std::uint32_t>(std::clamp<std::int64_t>(passed, 0, scenario_.ticks()))};
  if (const std::span<const Feed> feeds = record_.feeds.items(); !feeds.empty()) {
    const Feed& before = feeds.back();
    feed.ticks = std::max(feed.ticks, before.ticks);
    tape_.read_floods(before.now, now, entries_);
    add_entries(feed);
    for (std::uint32_t tick = before.ticks; tick < feed.ticks; ++tick) {
      tape_.read_tick(tick, entries_);
      add_entries(feed);
    }
  }
  record_.feeds.push(feed);
}

void Feeder::add_entries(Feed& feed) {
  for (const Entry& entry : entries_) {
    const std::uint8_t shard = shard_keys_.of(entry.key);
    adder_.add(entry.key, entry.counts);
    shards_[shard].added += entry.counts;
    feed.shards |= 1U << shard;
  }
  entries_.clear();
}

void Feeder::on_published(const PublishedUpdate& update) {
  Shard& shard = shards_.at(update.id.shard);
  StreamRecord& stream = record_.streams.at(update.id.shard);
  const std::size_t before = stream.updates.items().size();
  if (before == 0) {
    stream.life = update.id.life;
    stream.first_number = update.id.number;
  } else if (update.id.life != stream.life || update.id.number != stream.first_number + before) {
    record_.complain(fmt::format("published update {} out of order", update.id.number));
  }
  if (!update.entries.empty()) {
    if (journal_) {
      journal_->write(journal_offset(update.id.shard, shard.entries), update.entries);
    }
    shard.entries += update.entries.size();
    for (const Entry& entry : update.entries) {
      shard.published += entry.counts;
    }
    shard.must_be_saved = before + 1;
    const Duration now = record_.now();
    record_.last_publish.store(now, std::memory_order_relaxed);
    if (shard.complete() && std::exchange(shard.holding, false)) {
      stream.holds.items().back().end = now;
    }
  }
  stream.updates.push({.entries_so_far = shard.entries,
                       .feed = static_cast<std::uint32_t>(std::max<std::size_t>(record_.feeds.items().size(), 1) - 1),
                       .complete = shard.complete()});
}

void Feeder::on_saved(const Ack& ack, Time /*now*/) {
  constexpr std::uint64_t kTrimmedAtOnce = 10'000;
  Shard& shard = shards_.at(ack.update.shard);
  StreamRecord& stream = record_.streams.at(ack.update.shard);
  const std::span<Published> updates = stream.updates.items();
  if (shard.saved >= updates.size() || ack.update.number != stream.first_number + shard.saved) {
    record_.complain(fmt::format("was handed the acknowledgment of update {} out of order", ack.update.number));
    return;
  }
  Published& update = updates[shard.saved++];
  update.saved = record_.now();
  if (journal_ && update.complete && update.entries_so_far - shard.trimmed >= kTrimmedAtOnce) {
    shard.trimmed = update.entries_so_far;
    journal_->discard(journal_offset(ack.update.shard, 0), journal_offset(ack.update.shard, shard.trimmed));
  }
}

}  // namespace tallycast::bench
