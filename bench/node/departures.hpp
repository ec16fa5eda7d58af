// Records what a replica publishes and has saved.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "bench/node/record.hpp"
#include "tallycast/observer.hpp"

namespace tallycast::bench {

/// It shares only the record with the feeder, which runs on another thread and may be some ticks ahead.
class Departures final : public Observer {
 public:
  Departures(const Scenario& scenario, Record& record);

  void on_published(const PublishedUpdate& update) override;
  void on_saved(const Ack& ack, Time now) override;
  [[nodiscard]] bool works_with_sums() const override { return true; }
  [[nodiscard]] bool is_prompt() const override { return true; }

 private:
  struct Shard {
    Counts published;
    std::uint64_t entries = 0;
    /// The entries that the journal no longer has.
    std::uint64_t trimmed = 0;
    /// The last feed whose sum is no more than `published`.
    std::uint32_t feed = 0;
    /// How many updates are saved.
    std::size_t saved = 0;
  };

  Record& record_;
  std::optional<MemoryFile> journal_;
  std::vector<Shard> shards_;
};

}  // namespace tallycast::bench
