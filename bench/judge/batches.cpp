#include "bench/judge/batches.hpp"

#include <algorithm>

namespace tallycast::bench {

std::vector<Batch> batches_of(const Stream& stream) {
  std::vector<Batch> batches;
  for (std::size_t i = 0; i < stream.updates.size(); ++i) {
    const std::uint32_t before = batches.empty() ? 0 : batches.back().feed;
    if (const Published& update = stream.updates[i]; update.complete && update.feed > before) {
      batches.push_back({before, update.feed, i});
    }
  }
  return batches;
}

std::vector<Interval> holds_of(const LifeEvidence& life, std::size_t shard) {
  const Stream& stream = life.streams.at(shard);
  std::vector<Interval> holds;
  std::size_t next = 0;
  const auto complete = [&](std::size_t end, Duration sent) {
    while (next < end && !life.feeds[next].had_counts_for(shard)) {
      ++next;
    }
    if (next < end && sent > life.feeds[next].now + kTick) {
      holds.push_back({life.feeds[next].now, sent});
    }
    next = end;
  };
  for (const Batch& batch : batches_of(stream)) {
    complete(std::min<std::size_t>(batch.feed + 1, life.feeds.size()), stream.updates[batch.last].sent);
  }
  complete(life.feeds.size(), kNever);
  return holds;
}

}  // namespace tallycast::bench
