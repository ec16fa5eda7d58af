#include "ticks.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tallycast::peers {
namespace {

using std::chrono::microseconds;

/// A broker has no datagram to fit, so a block is limited only by its number of entries.
constexpr std::size_t kBlockBytes = kMaxBlockEntries * kMinBlockBytes;

detect::DetectorOptions detector_options(const bench::Detection& detection, Board& board) {
  return {.window = detection.window,
          .rules = {.fallback = {.limit = {.bits_per_s = detection.threshold_gbps * 1e9}}},
          .on_alert = [&board](const detect::Alert& alert) {
            if (alert.active()) {
              board.flags.push({*alert.key, Clock::now() - board.start.load()});
            }
          }};
}

}  // namespace

Duration due(const bench::Scenario& scenario, std::uint16_t publisher, std::uint32_t number) {
  // The same phases as Tallycast's own publishers take.
  const auto share = static_cast<std::uint16_t>(scenario.traffic.aligned_ticks ? 0 : publisher * 40'503U);
  return (bench::kTick * number) + (bench::kTick * share / 65'536);
}

Cutter::Cutter(const bench::Scenario& scenario, std::uint16_t replica)
    : scenario_(&scenario), replica_(replica), cut_until_(due(scenario, replica, 0)) {
  bench::Traffic traffic(scenario);
  for (std::uint32_t tick = 0; tick < scenario.ticks(); ++tick) {
    const std::span<const Entry> entries = traffic.draw(replica, tick);
    ticks_.emplace_back(entries.begin(), entries.end());
  }
  attacks_ = bench::plan_attacks(scenario, traffic);
  std::erase_if(attacks_, [replica](const bench::Attack& attack) { return !attack.enters_by(replica); });
}

// The first tick reaches back to the start, so that every flood is counted whole.
void Cutter::add_floods(std::vector<Entry>& entries, Duration now) const {
  const Duration from = cut_ == 1 ? Duration{} : cut_until_;
  for (const bench::Attack& attack : attacks_) {
    if (attack.end <= from || attack.begin >= now) {
      continue;
    }
    const auto found = std::ranges::find(entries, attack.key, &Entry::key);
    (found != entries.end() ? *found : entries.emplace_back(Entry{attack.key})).counts += attack.between(from, now);
  }
}

Bytes Cutter::cut(Duration now) {
  std::vector<Entry>& entries = ticks_[cut_++];
  add_floods(entries, now);
  std::ranges::sort(entries, {}, &Entry::key);

  message_.clear();
  Writer write(message_);
  const std::int64_t begin_us = cut_until_ / microseconds(1);
  const std::int64_t span_us = std::max<std::int64_t>(1, (now / microseconds(1)) - begin_us);
  write(TickHeader{replica_, cut_, static_cast<std::uint64_t>(begin_us), static_cast<std::uint32_t>(span_us)});
  for (std::span<const Entry> rest = entries; !rest.empty();) {
    block_.clear();
    rest = rest.subspan(encode_block(rest, kBlockBytes, block_));
    write(Bytes(block_));
  }
  cut_until_ = now;
  return message_;
}

Merger::Merger(const bench::Scenario& scenario, Board& board)
    : scenario_(&scenario),
      board_(&board),
      cluster_{.replicas = std::vector<NodeSpec>(scenario.cluster.replicas),
               .variables = {{.keys = scenario.cluster.prefixes}}},
      totals_(scenario.cluster.prefixes, bench::Random(board.replica)()),
      detector_(detector_options(scenario.detect, board)),
      meter_(&detector_.meter()->sink()),
      next_numbers_(scenario.cluster.replicas),
      unheard_(next_numbers_.size()),
      unapplied_(unheard_ * scenario.ticks()),
      random_(board.replica),
      // About a million samples in all, and at most 100,000 here.
      sample_gap_(
          1 + static_cast<std::uint32_t>(unapplied_ * std::max<int>(10, scenario.cluster.subscribers) / 1'000'000)) {
  totals_.set_step(kNoEntries);
  meter_->join(cluster_);
}

void Merger::apply(Bytes message, Time now) {
  Reader read(message);
  TickHeader header;
  read(header);
  std::uint32_t& next = next_numbers_.at(header.publisher);
  if (header.number == 0) {
    unheard_ -= next == 0 ? 1 : 0;
    next = 1;
    return;
  }
  if (header.number != next) {
    throw Error(fmt::format("got tick {} of replica {} in place of {}", header.number, header.publisher, next));
  }
  ++next;
  --unapplied_;

  const Time start = board_->start.load(std::memory_order_relaxed);
  // A broker has no fast lane, so the meter takes the tick itself as its signal.
  Signal signal{.run = 1, .tick = {header.number, header.begin_us + header.span_us, header.span_us}};
  const SignalArrival arrival{header.publisher, start + microseconds(signal.tick.end_us), false, now};
  for (; !read.rest().empty(); signal.rank = ++signal.tick.frame) {
    read(signal.block);
    if (!read.ok() || !totals_.merge(signal.block, {0, totals_.keys()})) {
      throw Error(fmt::format("tick {} of replica {} is malformed", header.number, header.publisher));
    }
    meter_->receive(signal, arrival);
  }
  if (until_sample_-- == 0) {
    until_sample_ = random_.below((2 * sample_gap_) - 1);
    board_->apply_times.push(Clock::now() - start - due(*scenario_, header.publisher, header.number));
  }
}

bool Merger::end_turn(Time now) {
  meter_->poll(now);
  return totals_.work();
}

std::uint64_t Merger::count_wrong() const {
  constexpr std::uint32_t kBatch = 8192;
  const bench::MemoryFile file(board_->truth_path.str(), bench::MemoryFile::Access::kRead);
  std::vector<Counts> truth;
  std::uint64_t wrong = 0;
  for (std::uint32_t key = 0; key < totals_.keys();) {
    truth.resize(std::min(kBatch, totals_.keys() - key));
    file.read(key * sizeof(Counts), std::span(truth));
    for (const Counts& counts : truth) {
      wrong += totals_.get(Key{key++}) != counts ? 1 : 0;
    }
  }
  return wrong;
}

}  // namespace tallycast::peers
