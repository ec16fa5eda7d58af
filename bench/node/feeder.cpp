#include "bench/node/feeder.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tallycast::bench {

Feeder::Feeder(const Scenario& scenario, const Variable& variable, Record& record)
    : scenario_(scenario),
      record_(record),
      tape_(record.orders.tape_path.str(), scenario.ticks()),
      adder_(variable.make_adder(tape_.adder_queue())) {
  if (const std::string path = record.orders.journal_path.str(); !path.empty()) {
    journal_.emplace(path, MemoryFile::Access::kReadWrite);
  }
}

void Feeder::on_tick(Time due, Time now) {
  if (added_ != published_ && !std::exchange(holding_, true)) {
    record_.holds.push({last_tick_, kNever});
  }
  last_tick_ = record_.since_start(now);
  const std::span<const Feed> feeds = record_.feeds.items();
  const bool ended = !feeds.empty() && feeds.back().ticks == scenario_.ticks() && feeds.back().now >= scenario_.length;
  if (ended) {
    record_.drained.store(added_ == published_ && saved_ >= must_be_saved_, std::memory_order_relaxed);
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
    Counts added = tape_.add_floods(before.now, now, adder_);
    for (std::uint32_t tick = before.ticks; tick < feed.ticks; ++tick) {
      added += tape_.add_tick(tick, adder_);
    }
    feed.added = added != Counts{};
    added_ += added;
  }
  record_.feeds.push(feed);
}

void Feeder::on_published(const PublishedUpdate& update) {
  const std::size_t before = record_.updates.items().size();
  if (before == 0) {
    record_.life = update.id.life;
    record_.first_number = update.id.number;
  } else if (update.id.life != record_.life || update.id.number != record_.first_number + before) {
    record_.complain(fmt::format("published update {} out of order", update.id.number));
  }
  if (!update.entries.empty()) {
    if (journal_) {
      journal_->write(entries_ * sizeof(Entry), update.entries);
    }
    entries_ += update.entries.size();
    for (const Entry& entry : update.entries) {
      published_ += entry.counts;
    }
    must_be_saved_ = before + 1;
    const Duration now = record_.now();
    record_.last_publish.store(now, std::memory_order_relaxed);
    if (added_ == published_ && std::exchange(holding_, false)) {
      record_.holds.items().back().end = now;
    }
  }
  record_.updates.push({.entries_so_far = entries_,
                        .feed = static_cast<std::uint32_t>(std::max<std::size_t>(record_.feeds.items().size(), 1) - 1),
                        .complete = added_ == published_});
}

void Feeder::on_saved(const Ack& ack, Time /*now*/) {
  const std::span<Published> updates = record_.updates.items();
  if (saved_ >= updates.size() || ack.update.number != record_.first_number + saved_) {
    record_.complain(fmt::format("was handed the acknowledgment of update {} out of order", ack.update.number));
    return;
  }
  Published& update = updates[saved_++];
  update.saved = record_.now();
  if (journal_ && update.complete) {
    trim_journal(update.entries_so_far * sizeof(Entry));
  }
}

void Feeder::trim_journal(std::uint64_t needed_from) {
  constexpr std::uint64_t kStepBytes = 1U << 18U;
  if (needed_from - trimmed_ >= kStepBytes) {
    trimmed_ = needed_from;
    journal_->discard_before(needed_from);
  }
}

}  // namespace tallycast::bench
