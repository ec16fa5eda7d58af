// The publishing half of a benchmark replica.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/node/record.hpp"
#include "bench/node/tape.hpp"
#include "tallycast/replica.hpp"

namespace tallycast::bench {

/// Feeds a replica its tape, and records what it publishes and saves. It takes nobody's word for what is held back:
/// the replica has published everything when the sum of its updates equals the sum of what it was fed.
class Feeder final : public Observer {
 public:
  Feeder(const Scenario& scenario, const Variable& variable, Record& record);

  void on_tick(Time due, Time now) override;
  void on_published(const PublishedUpdate& update) override;
  void on_saved(const Ack& ack, Time now) override;
  [[nodiscard]] bool works_with_sums() const override { return true; }

 private:
  struct Shard {
    Counts added;
    Counts published;
    std::uint64_t entries = 0;
    /// The entries that the journal no longer has.
    std::uint64_t trimmed = 0;
    bool holding = false;
    /// How many updates there are up to the last one with entries, and how many are saved.
    std::size_t must_be_saved = 0;
    std::size_t saved = 0;

    [[nodiscard]] bool complete() const { return added == published; }
    [[nodiscard]] bool drained() const { return complete() && saved >= must_be_saved; }
  };

  void feed(Duration due, Duration now);
  /// Hands over `entries_`, and notes their shards in `feed`.
  void add_entries(Feed& feed);

  const Scenario& scenario_;
  Record& record_;
  ShardKeys shard_keys_;
  Tape tape_;
  Adder& adder_;
  std::optional<MemoryFile> journal_;
  std::vector<Shard> shards_;
  std::vector<Entry> entries_;
  Duration last_tick_{};
};

}  // namespace tallycast::bench
