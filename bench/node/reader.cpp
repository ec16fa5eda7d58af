#include "bench/node/reader.hpp"

#include <algorithm>
#include <bitset>

namespace tallycast::bench {
namespace {

/// A read that cannot start within this time of its schedule is skipped.
constexpr Duration kLatestRead = std::chrono::milliseconds(20);
constexpr Duration kLocalInterval = std::chrono::seconds(1);

}  // namespace

Reader::Reader(const Scenario& scenario, const Variable& variable, Record& record)
    : scenario_(scenario),
      variable_(variable),
      record_(record),
      subscription_(subscription_of(scenario.cluster, record.orders.node.id)),
      random_(Random(scenario.seed, Purpose::kReads, record.orders.node.id)()) {
  std::ranges::copy_if(record.orders.probes, std::back_inserter(probes_), [this](Key key) { return takes(key); });
  // Subscribers read out of step, and so see every phase of whatever refreshes their totals.
  next_local_ = std::chrono::duration_cast<Duration>(kLocalInterval * random_.share());
}

bool Reader::takes(Key key) const {
  return subscription_ == Subscription::kAll || takes_key(scenario_, record_.orders.node.id, key);
}

std::optional<Key> Reader::choose_key(std::size_t turn) {
  if (subscription_ == Subscription::kRates) {
    return std::nullopt;
  }
  if (turn % 2 == 1 && !probes_.empty()) {
    return probes_[(turn / 2) % probes_.size()];
  }
  while (true) {
    if (const Key key{random_.below(scenario_.cluster.prefixes)}; takes(key)) {
      return key;
    }
  }
}

Read Reader::prepare(Duration due, std::size_t turn) {
  Read read{.due = due, .key = choose_key(turn)};
  read.publisher = static_cast<std::uint16_t>(random_.below(scenario_.cluster.replicas));
  read.asked = read.answered = record_.now();
  return read;
}

void Reader::note_answer(const std::optional<Reading>& reading, Read& read) {
  read.answered = record_.now();
  read.answer = Answer::kRefused;
  if (!reading) {
    return;
  }
  const Freshness& freshness = reading->freshness();
  read.answer = freshness.fresh ? Answer::kFresh : Answer::kStale;
  read.age = freshness.age.value_or(kNever);
  read.bytes = read.key ? reading->even_if_stale().at(0).bytes : 0;
  std::bitset<kMaxReplicas> named;
  std::ranges::for_each(freshness.silent_publishers, [&](std::uint16_t it) { named.set(it); });
  read.named_silent = named[read.publisher];
  std::ranges::for_each(freshness.holding_publishers, [&](std::uint16_t it) { named.set(it); });
  read.named_holding = std::ranges::count(freshness.holding_publishers, read.publisher) > 0;
  read.named = static_cast<std::uint16_t>(named.count());
}

void Reader::read(Duration due) {
  const auto keys_of = [](const Read& read) { return read.key ? std::span(&*read.key, 1) : std::span<const Key>(); };
  Read read = prepare(due, record_.reads.items().size());
  if (read.asked - due <= kLatestRead) {
    note_answer(variable_.read(keys_of(read)), read);
  }
  if (read.answer == Answer::kFresh) {
    record_.vouched_until.store(read.asked - kFreshnessBound, std::memory_order_relaxed);
  }
  record_.reads.push(read);

  if (read.key && next_local_ <= due) {
    next_local_ += kLocalInterval * (1 + ((due - next_local_) / kLocalInterval));
    Read local = prepare(due, record_.local_reads.items().size() + record_.orders.node.id);
    std::optional<Reading> reading = variable_.read_local(keys_of(local));
    // A busy key that was read lately is refused. The totals' age can be had all the same.
    if (!reading) {
      local.key.reset();
      reading = variable_.read_local({});
    }
    note_answer(reading, local);
    record_.local_reads.push(local);
  }
}

void Reader::compare_totals() {
  constexpr std::uint32_t kBatch = 8192;
  const MemoryFile file(record_.orders.truth_path.str(), MemoryFile::Access::kRead);
  std::vector<Counts> truth;
  std::vector<Key> keys;
  for (std::uint32_t first = 0; first < scenario_.cluster.prefixes; first += kBatch) {
    truth.resize(std::min(kBatch, scenario_.cluster.prefixes - first));
    file.read(first * sizeof(Counts), std::span(truth));
    keys.clear();
    for (std::uint32_t key = first; key < first + truth.size(); ++key) {
      if (takes(Key{key})) {
        keys.push_back(Key{key});
      }
    }
    const std::optional<Reading> reading = variable_.read_local(keys);
    if (!reading && subscription_ != Subscription::kRates) {
      return;
    }
    for (std::size_t i = 0; reading && i < keys.size(); ++i) {
      record_.comparison.check(keys[i], reading->even_if_stale().at(i), truth[raw(keys[i]) - first]);
    }
  }
  record_.comparison.answered = true;
  record_.comparison.is_of_vector = subscription_ == Subscription::kAll && !scenario_.cluster.takes_sums();
}

}  // namespace tallycast::bench
