// The publishing half of a benchmark replica.
#pragma once

#include <cstdint>
#include <optional>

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
  void feed(Duration due, Duration now);
  void trim_journal(std::uint64_t needed_from);

  const Scenario& scenario_;
  Record& record_;
  Tape tape_;
  Adder& adder_;
  std::optional<MemoryFile> journal_;

  Counts added_;
  Counts published_;
  std::uint64_t entries_ = 0;
  std::uint64_t trimmed_ = 0;
  Duration last_tick_{};
  bool holding_ = false;
  /// How many updates there are up to the last one with entries, and how many are saved.
  std::size_t must_be_saved_ = 0;
  std::size_t saved_ = 0;
};

}  // namespace tallycast::bench
