// The file in memory that one node's process shares with the run, and with no other node.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "bench/node/record.hpp"
#include "setup.hpp"

namespace tallycast::peers {

/// What a node has done. The run waits for all to reach each stage before it gives the next order.
enum class Stage : std::uint8_t { kStarting, kReady, kSent, kCompared };

/// Everything starts as zero.
struct RunBoard {
  // Written by the run.
  Setup setup;
  bool is_summer;
  /// Of the replica, or of the summer.
  std::uint16_t index;
  std::uint16_t part;
  std::array<std::uint16_t, std::size_t{2} * kMostServers> ports;
  /// The server that leads a replica's stream.
  unsigned leader;
  Duration length;
  bench::Text scenario_path;
  bench::Text tape_path;
  bench::Text truth_path;
  std::atomic<Time> start;
  std::atomic<bool> compare;

  // Written by the node.
  std::atomic<Stage> stage;
  /// Published, or at a summer merged.
  std::atomic<std::uint64_t> messages;
  /// Those that were merged in time to count. At a replica, those that were acknowledged by then.
  std::atomic<std::uint64_t> timely_entries;
  /// Messages that were to be stored, and have no acknowledgment.
  std::atomic<std::uint64_t> unsaved;
  /// When a summer last merged a tick.
  std::atomic<Duration> last_change;
  bench::Comparison comparison;
  /// Why it gave up.
  bench::Text problem;
  bench::Log<bench::Flag, 1U << 20U> flags;
  /// From when a tick was due until it was merged, at a summer and for a sample, or acknowledged, at a replica.
  bench::Log<Duration, 1U << 20U> times;

  [[nodiscard]] Duration now() const { return Clock::now() - start.load(std::memory_order_relaxed); }
  [[nodiscard]] bool in_time() const { return now() <= length + bench::kLatestWork; }

  /// A server's port, and with `or_others` those of the rest to fall back on.
  [[nodiscard]] std::vector<std::uint16_t> ports_from(unsigned first, bool or_others) const {
    std::vector<std::uint16_t> chosen(or_others ? setup.servers : 1);
    for (unsigned nth = 0; nth < chosen.size(); ++nth) {
      chosen[nth] = ports.at((first + nth) % setup.servers);
    }
    return chosen;
  }

  static RunBoard& in(bench::MemoryFile& file) { return *static_cast<RunBoard*>(file.map(sizeof(RunBoard))); }
};

}  // namespace tallycast::peers
