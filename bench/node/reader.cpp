#include "bench/node/reader.hpp"

#include <algorithm>

namespace tallycast::bench {
namespace {

/// A read that cannot start within this time of its schedule is skipped.
constexpr Duration kLatestRead = std::chrono::milliseconds(20);

bool names(const std::vector<std::uint16_t>& publishers, std::uint16_t publisher) {
  return std::ranges::find(publishers, publisher) != publishers.end();
}

}  // namespace

Reader::Reader(const Scenario& scenario, const Variable& variable, Record& record)
    : scenario_(scenario),
      variable_(variable),
      record_(record),
      subscription_(subscription_of(scenario.cluster, record.orders.node.id)),
      random_(Random(scenario.seed, Purpose::kReads, record.orders.node.id)()) {
  std::ranges::copy_if(record.orders.probes, std::back_inserter(probes_), [this](Key key) { return takes(key); });
}

bool Reader::takes(Key key) const {
  return subscription_ == Subscription::kAll || takes_key(scenario_, record_.orders.node.id, key);
}

std::optional<Key> Reader::choose_key() {
  if (subscription_ == Subscription::kRates) {
    return std::nullopt;
  }
  if (++reads_ % 2 == 0 && !probes_.empty()) {
    return probes_[(reads_ / 2) % probes_.size()];
  }
  while (true) {
    if (const Key key{random_.below(scenario_.cluster.prefixes)}; takes(key)) {
      return key;
    }
  }
}

void Reader::read(Duration due) {
  Read read{.due = due, .key = choose_key()};
  read.publisher = static_cast<std::uint16_t>(random_.below(scenario_.cluster.replicas));
  read.asked = read.answered = record_.now();
  if (read.asked - due <= kLatestRead) {
    const std::optional<Reading> reading = variable_.read(read.key ? std::span(&*read.key, 1) : std::span<Key>());
    read.answered = record_.now();
    read.answer = Answer::kRefused;
    if (reading) {
      const Freshness& freshness = reading->freshness();
      read.answer = freshness.fresh ? Answer::kFresh : Answer::kStale;
      read.age = freshness.age.value_or(kNever);
      read.bytes = read.key ? reading->even_if_stale().at(0).bytes : 0;
      read.named_silent = names(freshness.silent_publishers, read.publisher);
      read.named_holding = names(freshness.holding_publishers, read.publisher);
    }
  }
  if (read.answer == Answer::kFresh) {
    record_.vouched_until.store(read.asked - kFreshnessBound, std::memory_order_relaxed);
  }
  record_.reads.push(read);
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
}

}  // namespace tallycast::bench
