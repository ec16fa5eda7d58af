// The two ends of a replica, without the broker: making its ticks' messages, and merging everyone's.
#pragma once

#include <cstdint>
#include <vector>

#include "bench/workload/floods.hpp"
#include "bench/workload/random.hpp"
#include "board.hpp"
#include "detector/detect/detector.hpp"
#include "protocol/fast/signal_sink.hpp"
#include "protocol/state/totals.hpp"

namespace tallycast::peers {

/// A whole tick is one message: this, then blocks of entries, each after its length.
struct TickHeader {
  std::uint16_t publisher = 0;
  /// From 1. Zero is a greeting, which has no blocks.
  std::uint32_t number = 0;
  /// The span of its traffic, from the start of the run.
  std::uint64_t begin_us = 0;
  std::uint32_t span_us = 0;

  static void fields(auto& io, auto& self) { io(self.publisher, self.number, U48(self.begin_us), self.span_us); }
};

/// When a tick is scheduled, from the start of the run.
Duration due(const bench::Scenario& scenario, std::uint16_t publisher, std::uint32_t number);

class Cutter {
 public:
  /// Draws all of the replica's ticks. Sorting and coding them is left to cut(), as Tallycast has to.
  Cutter(const bench::Scenario& scenario, std::uint16_t replica);

  [[nodiscard]] bool finished() const { return cut_ == ticks_.size(); }
  [[nodiscard]] Duration next_due() const { return due(*scenario_, replica_, cut_ + 1); }
  /// The next tick's message. Valid until the next call.
  Bytes cut(Duration now);

 private:
  void add_floods(std::vector<Entry>& entries, Duration now) const;

  const bench::Scenario* scenario_;
  std::uint16_t replica_;
  std::vector<std::vector<Entry>> ticks_;
  std::vector<bench::Attack> attacks_;
  std::uint32_t cut_ = 0;
  Duration cut_until_;
  Buffer block_;
  Buffer message_;
};

class Merger {
 public:
  Merger(const bench::Scenario& scenario, Board& board);

  /// Throws Error if the message is malformed, or is not its publisher's next.
  void apply(Bytes message, Time now);
  /// Returns true if the totals have queued work left.
  bool end_turn(Time now);

  /// Whether every publisher's greeting has come, which shows that the servers have found each other.
  [[nodiscard]] bool heard_all() const { return unheard_ == 0; }
  [[nodiscard]] bool applied_all() const { return unapplied_ == 0; }
  /// How many keys differ from the run's own record.
  [[nodiscard]] std::uint64_t count_wrong() const;

 private:
  const bench::Scenario* scenario_;
  Board* board_;
  Cluster cluster_;
  Totals totals_;
  detect::Detector detector_;
  SignalSink* meter_;
  /// For each publisher. Zero until it is heard.
  std::vector<std::uint32_t> next_numbers_;
  std::size_t unheard_;
  std::uint64_t unapplied_;
  bench::Random random_;
  /// On average one message in this many is timed.
  std::uint32_t sample_gap_;
  std::uint32_t until_sample_ = 0;
};

}  // namespace tallycast::peers
