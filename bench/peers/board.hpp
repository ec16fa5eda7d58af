// The file in memory that one replica's process shares with the run, and with no other replica.
#pragma once

#include <atomic>
#include <cstdint>

#include "bench/node/record.hpp"
#include "connection.hpp"

namespace tallycast::peers {

/// What a replica has done. The run waits for all to reach each stage before it gives the next order.
enum class Stage : std::uint8_t { kStarting, kReady, kApplied, kCompared };

/// Everything starts as zero.
struct Board {
  // Written by the run.
  Broker broker;
  std::uint16_t replica;
  std::uint16_t publish_port;
  std::uint16_t subscribe_port;
  Duration rest;
  Duration length;
  bench::Text scenario_path;
  bench::Text truth_path;
  std::atomic<Time> start;
  std::atomic<bool> compare;

  // Written by the replica.
  std::atomic<Stage> stage;
  std::atomic<std::uint64_t> wrong_totals;
  /// Why it gave up.
  bench::Text problem;
  bench::Log<bench::Flag, 1U << 20U> flags;
  /// For a sample of messages, the time from the tick's schedule until it was merged.
  bench::Log<Duration, 1U << 20U> apply_times;

  static Board& in(bench::MemoryFile& file) { return *static_cast<Board*>(file.map(sizeof(Board))); }
};

}  // namespace tallycast::peers
