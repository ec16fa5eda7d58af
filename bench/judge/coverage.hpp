// Which of the generator's counts belong in the final totals, and when each was saved.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/judge/read_bounds.hpp"
#include "bench/judge/timeline.hpp"

namespace tallycast::bench {

/// One life of one publisher, in one shard.
struct Coverage {
  const LifeEvidence* life = nullptr;
  const Stream* stream = nullptr;
  std::uint8_t shard = 0;
  /// The totals must hold the generator's counts up to this feed, and `beyond`.
  std::uint32_t whole = 0;
  /// Part of the later feeds' counts, as the last updates of a life that was cut short carried them.
  std::span<const Entry> beyond;
  /// For each feed, when the last of its counts took each step.
  std::vector<StepTimes> steps;
  /// For each update, a time by which it had been stamped.
  std::vector<Duration> stamped;
  /// How many of its updates the totals hold.
  std::size_t updates = 0;
  /// It crashed, and nothing says which part of its last feeds it had sent. The totals may hold less than `whole`.
  bool is_upper_bound = false;
};

class Coverages {
 public:
  /// A replica that is up at the end answers for all that it was given. Of any other life, the saved updates count,
  /// and the unknown ones as far as any live subscriber says that it got. `evidence` must outlive this.
  Coverages(const Scenario& scenario, const RunEvidence& evidence, const Timeline& timeline);

  /// Life after life, and within each in order of shard.
  [[nodiscard]] const std::vector<Coverage>& of(std::uint16_t replica) const { return by_replica_.at(replica); }
  [[nodiscard]] const std::vector<std::vector<Coverage>>& all() const { return by_replica_; }
  /// The update's life and its position there. Null if nobody published it.
  [[nodiscard]] std::pair<const Coverage*, std::size_t> find(const UpdateId& update) const;
  [[nodiscard]] const std::vector<std::string>& problems() const { return problems_; }

 private:
  void time_steps(const RunEvidence& evidence);

  std::vector<std::vector<Coverage>> by_replica_;
  std::vector<std::string> problems_;
};

}  // namespace tallycast::bench
