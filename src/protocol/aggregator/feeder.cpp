#include "protocol/aggregator/feeder.hpp"

#include <algorithm>

#include "protocol/state/invariant.hpp"
#include "protocol/state/prefetch.hpp"
#include "protocol/sums/segments.hpp"
#include "protocol/wire/entries.hpp"

namespace tallycast {

std::uint64_t Feeder::target(const Stream& stream) { return std::min(stream.through, stream.released); }

void Feeder::fill(Feed& feed) {
  if (!add_updates(feed)) {
    feed.restart = restart();
  }
}

bool Feeder::add_updates(Feed& feed) {
  std::vector<Stream*> due;
  ledger_->streams.for_each_unretired([&due](Stream& stream) {
    if (stream.summed < target(stream)) {
      due.push_back(&stream);
    }
  });
  // Oldest first, so that no life is fed before the saved end of the one before it.
  std::ranges::sort(due, {}, [](const Stream* stream) { return std::pair(stream->publisher, stream->life); });
  // Finding all first lets the feed be allocated once.
  bodies_.clear();
  std::size_t bytes = 0;
  for (Stream* const stream : due) {
    const Retained::Found bodies = ledger_->retained.find(*stream, stream->summed + 1, target(*stream));
    if (bodies.size() != target(*stream) - stream->summed) {
      return false;
    }
    for (const auto& [number, body] : bodies) {
      bodies_.push_back(body);
      bytes += body.size();
    }
    stream->summed = target(*stream);
  }
  feed.updates.reserve(bytes);
  for (std::size_t index = 0; index < bodies_.size(); ++index) {
    // The ring is written past the cache.
    prefetch_all(bodies_[std::min(index + 1, bodies_.size() - 1)]);
    Writer(feed.updates).append(bodies_[index]);
  }
  return true;
}

Feed::Restart Feeder::restart() {
  const Segments segments(*layout_);
  Feed::Restart restart;
  restart.totals.reserve(segments.keys());
  for (const Totals& totals : ledger_->totals) {
    for (std::uint32_t key = 0; key < totals.keys(); ++key) {
      restart.totals.push_back(totals.get(Key{key}));
    }
  }
  OwnColumns entries;
  for (Stream& stream : ledger_->streams.all()) {
    // The ledger keeps the body of every update that is not known to be saved, so those can be taken out again.
    const Retained::Found unsaved = ledger_->retained.find(stream, target(stream) + 1, stream.through);
    TALLYCAST_ASSERT(unsaved.size() == stream.through - target(stream));
    for (const auto& [number, body] : unsaved) {
      const std::optional<Update> update = Update::open(body);
      if (update && decode_block(update->block, layout_->keys_of(update->frame.topic()), entries)) {
        const std::uint32_t offset = segments.offset_of(layout_->variable_of(update->frame.topic()));
        for (std::size_t index = 0; index < entries.size; ++index) {
          const Counts counts = entries.counts_at(index);
          restart.totals[offset + entries.keys[index]] += {-counts.bytes, -counts.packets};
        }
      }
    }
    stream.summed = target(stream);
    if (stream.summed > ledger_->streams.start()) {
      restart.vector.push_back(stream.at(stream.summed));
    }
  }
  return restart;
}

}  // namespace tallycast
