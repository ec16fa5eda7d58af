#include "bench/node/departures.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tallycast::bench {

Departures::Departures(const Scenario& scenario, Record& record) : record_(record), shards_(scenario.cluster.shards) {
  if (const std::string path = record.orders.journal_path.str(); !path.empty()) {
    journal_.emplace(path, MemoryFile::Access::kReadWrite);
  }
}

void Departures::on_published(const PublishedUpdate& update) {
  Shard& shard = shards_.at(update.id.shard);
  StreamRecord& stream = record_.streams.at(update.id.shard);
  const std::size_t before = stream.updates.items().size();
  if (before == 0) {
    stream.life = update.id.life;
    stream.first_number = update.id.number;
  } else if (update.id.life != stream.life || update.id.number != stream.first_number + before) {
    record_.complain(fmt::format("published update {} out of order", update.id.number));
  }
  // An observer that is told late would otherwise take that for counts that were held back.
  const Duration now = record_.since_start(update.end);
  if (!update.entries.empty()) {
    if (journal_) {
      journal_->write(journal_offset(update.id.shard, shard.entries), update.entries);
    }
    shard.entries += update.entries.size();
    Counts sum;
    for (const Entry& entry : update.entries) {
      sum += checksum_of(entry.key, entry.counts);
    }
    shard.published += sum;
    record_.last_publish.store(now, std::memory_order_relaxed);
  }
  const std::span<const Counts> fed = stream.fed.items();
  while (shard.feed + 1 < fed.size() && fed[shard.feed + 1].bytes <= shard.published.bytes) {
    ++shard.feed;
  }
  const bool complete = fed.empty() || fed[shard.feed] == shard.published;
  stream.updates.push({.entries_so_far = shard.entries,
                       .feed = complete ? shard.feed : static_cast<std::uint32_t>(fed.size() - 1),
                       .complete = complete,
                       .sent = now,
                       .checksum_so_far = shard.published});
}

void Departures::on_saved(const Ack& ack, Time /*now*/) {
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
  if (!update.complete) {
    return;
  }
  stream.saved_feed.store(update.feed, std::memory_order_release);
  if (journal_ && update.entries_so_far - shard.trimmed >= kTrimmedAtOnce) {
    shard.trimmed = update.entries_so_far;
    journal_->discard(journal_offset(ack.update.shard, 0), journal_offset(ack.update.shard, shard.trimmed));
  }
}

}  // namespace tallycast::bench
