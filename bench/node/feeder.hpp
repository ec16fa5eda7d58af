// Gives a benchmark replica its traffic.
#pragma once

#include <vector>

#include "bench/node/inlet.hpp"
#include "bench/node/record.hpp"
#include "bench/node/tape.hpp"

namespace tallycast::bench {

/// Just before each tick ends, adds what has passed since the last, each count with its time. That is on the replica's
/// real-time thread, so it costs no wake-up, and must take no lock and allocate nothing.
class Feeder {
 public:
  Feeder(const Scenario& scenario, Replica& replica, const Variable& variable, Record& record);
  Feeder(const Feeder&) = delete;
  Feeder& operator=(const Feeder&) = delete;
  Feeder(Feeder&&) = delete;
  Feeder& operator=(Feeder&&) = delete;
  ~Feeder() = default;

 private:
  void before_tick(Duration due, Duration now);
  void feed(Duration due, Duration now);
  void add_tick(std::uint32_t tick);
  void mark(Duration at);
  void add(Key key, Counts counts) {
    inlet_.add(key, counts);
    added_[shard_keys_.of(key)] += checksum_of(key, counts);
  }

  const Scenario& scenario_;
  Record& record_;
  ShardKeys shard_keys_;
  Tape tape_;
  /// The checksum of each shard's counts, in this life.
  std::vector<Counts> added_;
  Inlet inlet_;
};

}  // namespace tallycast::bench
