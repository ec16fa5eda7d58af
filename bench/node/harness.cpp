#include "bench/node/harness.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tallycast::bench {
namespace {

/// A read that cannot start within this time of its schedule is skipped.
constexpr Duration kLatestRead = std::chrono::milliseconds(20);

/// Aims at a million samples in all, and at most 100,000 from one subscriber.
std::uint32_t sample_gap(const Scenario& scenario) {
  const ClusterShape& cluster = scenario.cluster;
  const double entries = scenario.traffic.prefixes_per_tick;
  const double updates_a_tick = std::max(std::min<double>(cluster.topics, entries), entries / 250);
  const double samples = 1e6 / std::max<double>(10, cluster.subscribers);
  return static_cast<std::uint32_t>(
      std::clamp(updates_a_tick * cluster.replicas * scenario.ticks() / samples, 1.0, 1e9));
}

detect::DetectorOptions detector_options(const Scenario& scenario, Record& record) {
  detect::DetectorOptions options;
  options.window = scenario.detect.window;
  options.rules.fallback.limit.bits_per_s = scenario.detect.threshold_gbps * 1e9;
  options.on_alert = [&record](const detect::Alert& alert) {
    if (alert.active() && alert.key) {
      record.flags.push({*alert.key, record.now()});
    }
  };
  return options;
}

}  // namespace

Harness::Harness(const Scenario& scenario, const Cluster& cluster, const Impairment& impairment, Record& record)
    : scenario_(scenario),
      record_(record),
      tape_(record.orders.tape_path.str(), scenario.ticks()),
      replica_(cluster, record.orders.node.id, {topics_of(scenario, record.orders.node.id), impairment}),
      variable_(replica_.variable(kVariable)),
      adder_(variable_.make_adder(tape_.adder_queue())),
      random_(impairment.seed),
      sample_gap_(sample_gap(scenario)) {
  if (subscription_of(scenario.cluster, record.orders.node.id) != Subscription::kNone) {
    detector_.emplace(variable_.watch(), [this] { return replica_.freshness(); }, detector_options(scenario, record));
  }
  for (std::size_t probe = 0; probe < kProbes; ++probe) {
    if (takes_key(scenario, record.orders.node.id, record.orders.probes.at(probe))) {
      probes_.push_back(static_cast<std::uint8_t>(probe));
    }
  }
  replica_.observe(*this);
  replica_.start();
}

Harness::~Harness() { replica_.stop(Duration{}); }

bool Harness::serving(Duration healed) const {
  if (record_.feeds.items().empty() || !subscribes()) {
    return !record_.feeds.items().empty();
  }
  if (healed <= Duration{}) {
    return replica_.caught_up();
  }
  const Duration now = record_.now();
  const std::optional<Duration> age = replica_.freshness().age;
  return replica_.caught_up() && age && now - *age >= healed;
}

void Harness::read(Duration due) {
  Read read{.due = due, .asked = record_.now()};
  if (read.asked - due <= kLatestRead) {
    std::span<const Key> keys;
    if (!probes_.empty()) {
      read.probe = probes_[reads_++ % probes_.size()];
      keys = std::span(record_.orders.probes).subspan(read.probe, 1);
    }
    const std::optional<Reading> reading = variable_.read(keys);
    read.answer = reading ? Answer::kStale : Answer::kRefused;
    if (const std::vector<Counts>* totals = reading ? reading->if_fresh() : nullptr) {
      vouched_until_.store(read.asked - kFreshnessBound, std::memory_order_relaxed);
      read.answer = Answer::kFresh;
      read.bytes = totals->empty() ? 0 : totals->front().bytes;
    }
  }
  read.answered = record_.now();
  record_.reads.push(read);
}

void Harness::give_positions() {
  for (const Position& position : replica_.positions()) {
    record_.positions.push(position);
  }
}

void Harness::compare_totals() {
  constexpr std::uint32_t kBatch = 8192;
  const MemoryFile file(record_.orders.truth_path.str(), MemoryFile::Access::kRead);
  const std::uint16_t replica = record_.orders.node.id;
  const bool takes_all = subscription_of(scenario_.cluster, replica) == Subscription::kAll;
  std::vector<Counts> truth;
  std::vector<Key> keys;
  for (std::uint32_t first = 0; first < scenario_.cluster.prefixes; first += kBatch) {
    truth.resize(std::min(kBatch, scenario_.cluster.prefixes - first));
    file.read(first * sizeof(Counts), std::span(truth));
    keys.clear();
    for (std::uint32_t key = first; key < first + truth.size(); ++key) {
      if (takes_all || takes_key(scenario_, replica, Key{key})) {
        keys.push_back(Key{key});
      }
    }
    const std::optional<Reading> reading = variable_.read(keys);
    if (!reading) {
      return;
    }
    for (std::size_t i = 0; i < keys.size(); ++i) {
      record_.comparison.check(keys[i], reading->even_if_stale().at(i), truth[raw(keys[i]) - first]);
    }
  }
  record_.comparison.answered = true;
}

void Harness::on_tick(Time due, Time now) {
  if (added_ != published_ && !std::exchange(holding_, true)) {
    record_.holds.push({last_tick_, kNever});
  }
  last_tick_ = record_.since_start(now);
  const std::span<const Feed> feeds = record_.feeds.items();
  const bool ended = !feeds.empty() && feeds.back().ticks == scenario_.ticks() && feeds.back().now >= scenario_.length;
  if (ended) {
    record_.drained.store(added_ == published_ && saved_ >= must_be_saved_, std::memory_order_relaxed);
  } else if (feeds.empty() || record_.since_start(now) > Duration{}) {
    feed(record_.since_start(due), record_.since_start(now));
  }
}

// Counting from `due` keeps a tick that is a little late from taking its successor's traffic too.
void Harness::feed(Duration due, Duration now) {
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

void Harness::on_published(const PublishedUpdate& update) {
  const std::size_t before = record_.updates.items().size();
  if (before == 0) {
    record_.life = update.id.life;
    record_.first_number = update.id.number;
  } else if (update.id.life != record_.life || update.id.number != record_.first_number + before) {
    complain(fmt::format("published update {} out of order", update.id.number));
  }
  Published published;
  if (!update.entries.empty()) {
    const std::span<const Feed> feeds = record_.feeds.items();
    while (last_cut_ + 1 < feeds.size() && feeds[last_cut_ + 1].now <= record_.since_start(update.end)) {
      ++last_cut_;
    }
    published = {static_cast<std::uint32_t>(last_cut_), static_cast<std::uint32_t>(update.entries.size()),
                 update.entries.front().key, update.entries.back().key};
    must_be_saved_ = before + 1;
    std::ranges::for_each(update.entries, [&](const Entry& entry) { published_ += entry.counts; });
    if (added_ == published_ && std::exchange(holding_, false)) {
      record_.holds.items().back().end = record_.now();
    }
    record_.last_publish.store(record_.since_start(update.end), std::memory_order_relaxed);
  }
  record_.updates.push(published);
}

void Harness::on_saved(const Ack& ack, Time /*now*/) {
  const std::span<Published> updates = record_.updates.items();
  if (saved_ >= updates.size() || ack.update.number != record_.first_number + saved_) {
    complain(fmt::format("was handed the acknowledgment of update {} out of order", ack.update.number));
    return;
  }
  updates[saved_++].saved = record_.now();
}

void Harness::on_applied(const AppliedUpdate& update, Time now) {
  if (!detector_) {
    return;
  }
  if (update.size > 0) {
    record_.deliveries.store(++deliveries_, std::memory_order_relaxed);
    record_.last_change.store(record_.since_start(now), std::memory_order_relaxed);
    if (until_sample_-- == 0) {
      until_sample_ = random_.below((2 * sample_gap_) - 1);
      record_.samples.push({update.id, record_.now()});
    }
    // An update is saved after it is cut, so only one that was cut this early can have been owed to an answer.
    const auto is_early = [&](const std::atomic<Time>& start) {
      return update.publisher_end - start.load(std::memory_order_relaxed) <
             vouched_until_.load(std::memory_order_relaxed);
    };
    if (is_early(record_.orders.latest_start) && is_early(record_.orders.publisher_starts[update.id.publisher]))
        [[unlikely]] {
      record_.latecomers.push({update.id, record_.now()});
    }
  }
  detector_->on_applied(update, now);
}

void Harness::on_snapshot(Time now) {
  record_.last_change = record_.since_start(now);
  if (detector_) {
    detector_->on_snapshot(now);
  }
}

void Harness::on_turn(Time now) {
  if (detector_) {
    detector_->on_turn(now);
  }
}

void Harness::complain(std::string_view problem) {
  if (record_.problem.items().empty()) {
    record_.problem.append(problem);
  }
}

}  // namespace tallycast::bench
