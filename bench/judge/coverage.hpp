// Which of the generator's counts belong in the final totals, and when each was saved.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "bench/judge/evidence.hpp"
#include "bench/judge/timeline.hpp"

namespace tallycast::bench {

/// One life of one publisher.
struct Coverage {
  const LifeEvidence* life = nullptr;
  /// Feeds up to `whole` count for every key, and those after it up to `partial` for the keys in `ranges`.
  std::uint32_t whole = 0;
  std::uint32_t partial = 0;
  std::vector<std::pair<Key, Key>> ranges;
  /// For each feed, when the last of its counts was saved.
  std::vector<Duration> saved;
  /// For each update, when the oldest feed in it was due.
  std::vector<Duration> due;
  /// In the updates that count.
  std::uint64_t entries = 0;

  /// The last feed whose counts for this key belong in the totals.
  [[nodiscard]] std::uint32_t last_feed(Key key) const;
};

class Coverages {
 public:
  /// A replica that is up at the end answers for all that it was given. Of any other life, the saved updates count,
  /// and the unknown ones as far as any live subscriber says that it got. `evidence` must outlive this.
  Coverages(const Scenario& scenario, const Evidence& evidence, const Timeline& timeline);

  [[nodiscard]] const std::vector<Coverage>& of(std::uint16_t replica) const { return by_replica_.at(replica); }
  [[nodiscard]] const std::vector<std::vector<Coverage>>& all() const { return by_replica_; }
  /// The update's life and its position there. Null if nobody published it.
  [[nodiscard]] std::pair<const Coverage*, std::size_t> find(const UpdateId& update) const;
  [[nodiscard]] const std::vector<std::string>& problems() const { return problems_; }

 private:
  std::vector<std::vector<Coverage>> by_replica_;
  std::vector<std::string> problems_;
};

}  // namespace tallycast::bench
