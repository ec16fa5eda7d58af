// The file that one node's process shares with the run, and with no other node. It outlasts a SIGKILL.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "bench/judge/evidence.hpp"
#include "bench/node/memory_file.hpp"

namespace tallycast::bench {

/// Tells a process to look at its orders. One that has not yet begun to listen ignores it.
inline constexpr int kOrdersSignal = SIGURG;

/// A list with one writer, whose readers never see half an item.
template <typename T, std::size_t kCapacity>
class Log {
 public:
  /// Past the capacity, items are counted and lost.
  void push(const T& item) {
    const std::size_t size = size_.load(std::memory_order_relaxed);
    if (size < kCapacity) {
      items_[size] = item;
    }
    size_.store(size + 1, std::memory_order_release);
  }
  [[nodiscard]] std::span<T> items() { return {items_.data(), std::min(size_.load(), kCapacity)}; }
  void clear() { size_ = 0; }
  [[nodiscard]] bool overflowed() const { return size_ > kCapacity; }

 private:
  std::atomic<std::size_t> size_;
  std::array<T, kCapacity> items_;
};

/// Text with one writer, cut off at the capacity.
class Text : public Log<char, 16'384> {
 public:
  void append(std::string_view text) {
    for (const char letter : text) {
      push(letter);
    }
  }
  [[nodiscard]] std::string str() {
    const std::span<char> text = items();
    return {text.begin(), text.end()};
  }
};

/// What the run asks of a subscriber at the end.
enum class Task : std::uint8_t { kNone, kGivePositions, kCompare };

/// Written by the run.
struct Orders {
  NodeId node;
  std::uint64_t seed;
  Duration length;
  ClusterShape cluster;
  ProbeKeys probes;
  Text tape_path;
  Text truth_path;
  /// Where a replica lists the entries that it publishes. Empty if no fault can cut this life short.
  Text journal_path;
  /// Until the run has a start, this lies far ahead.
  std::atomic<Time> start;
  /// The start on each replica's own clock.
  std::array<std::atomic<Time>, kMaxReplicas> publisher_starts;
  /// The latest of them, which spares most updates a cache miss on their own.
  std::atomic<Time> latest_start;
  std::atomic<bool> deaf;
  std::atomic<bool> mute;
  /// In datagrams a second. Zero for none.
  std::atomic<double> throttle;
  /// When the last fault on this life ended.
  std::atomic<Duration> healed;
  std::atomic<Task> task;
};

inline constexpr std::size_t kMostMetrics = 512;

struct StreamRecord {
  std::atomic<Life> life;
  std::atomic<std::uint64_t> first_number;
  /// For each feed, the checksum of the shard's counts in it and in all before it.
  Log<Counts, 1U << 24U> fed;
  Log<Published, 1U << 24U> updates;
  /// Everything up to this feed is saved.
  std::atomic<std::uint32_t> saved_feed;

  [[nodiscard]] Counts all_fed() { return fed.items().empty() ? Counts{} : fed.items().back(); }
  [[nodiscard]] bool all_saved() { return fed.items().empty() || fed.items()[saved_feed] == all_fed(); }
};

/// Where a shard's entries stand in a replica's journal, which is a sparse file.
constexpr std::uint64_t journal_offset(std::size_t shard, std::uint64_t entries) {
  return (std::uint64_t{shard} << 48U) + (entries * sizeof(Entry));
}

/// Everything starts as zero. Only the pages that are written take memory.
struct Record {
  Orders orders;

  /// The generator has ended.
  std::atomic<bool> fed_all;
  std::atomic<std::uint64_t> deliveries;
  std::atomic<std::uint64_t> long_haul_bytes;
  std::atomic<Duration> last_change;
  std::atomic<Duration> last_publish;
  /// By the last fresh answer, every update that was saved before this time had to be applied.
  std::atomic<Duration> vouched_until;
  std::atomic<Task> done;
  Comparison comparison;
  Usage usage;
  Text metric_names;
  std::array<std::uint64_t, kMostMetrics> metrics;
  Text complaints;
  /// A broken promise that the process saw for itself.
  Text problem;

  Log<Duration, 1U << 18U> served;
  Log<UpdateId, 1U << 20U> positions;
  Log<UpdateId, 1U << 20U> timely_positions;
  Log<Flag, 1U << 22U> flags;
  Log<Admission, 1U << 21U> admissions;
  Log<Read, 1U << 23U> reads;
  Log<Read, 1U << 17U> local_reads;
  Log<Applied, 1U << 20U> samples;
  Log<Applied, 1U << 20U> sightings;
  Log<Applied, 1U << 22U> latecomers;
  Log<Feed, 1U << 24U> feeds;
  std::array<StreamRecord, kMaxShards> streams;

  [[nodiscard]] Duration since_start(Time time) const { return time - orders.start.load(std::memory_order_relaxed); }
  [[nodiscard]] Duration now() const { return since_start(Clock::now()); }

  /// Whether the generator has ended, and all that it added is saved.
  [[nodiscard]] bool drained() {
    return fed_all && std::ranges::all_of(std::span(streams).first(orders.cluster.shards), &StreamRecord::all_saved);
  }

  /// Only the first problem is kept.
  void complain(std::string_view text) {
    if (problem.items().empty()) {
      problem.append(text);
    }
  }

  static Record& in(MemoryFile& file) { return *static_cast<Record*>(file.map(sizeof(Record))); }
};

}  // namespace tallycast::bench
