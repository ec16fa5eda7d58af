// Which witness sends the rollups.
#pragma once

#include <vector>

#include "protocol/exact/sums/standing.hpp"
#include "protocol/machine/context.hpp"
#include "protocol/machine/recent_least.hpp"

namespace tallycast {

/// Nothing is agreed. Each witness asks the others about their last rollups, and sends if none is recent. No total
/// rests on this: a replica checks every rollup against its own vector, and two senders only cost bandwidth.
/// The witness whose rollups would reach the farthest region soonest is first in line.
class Rota {
 public:
  Rota(Context& context, std::uint64_t run, Time now);

  /// `on_schedule` is what this witness would say of itself.
  void on_reply(std::size_t witness, const Reply& reply, bool on_schedule, Time now);
  /// For a reply to that witness.
  [[nodiscard]] Hearsay tell_of_third(std::size_t witness, Time now) const;
  Time poll(Time now);
  /// For Standing. It is zero where distance keeps no answer from being fresh.
  [[nodiscard]] Duration slack(Time now) const;

  /// When this witness should make the cut for its next rollup. If it leads, that is `next_in_turn`.
  [[nodiscard]] Time due(Time next_in_turn) const;
  void on_sending() { leading_ = true; }
  /// Another may have taken over meanwhile, so this witness listens before it sends again.
  void step_back(Time now);
  [[nodiscard]] bool leading() const { return leading_; }
  /// Whether replicas can be expected to have all of a cut that was made at this time, whichever sender they follow.
  /// `was_sent` says that it went out in this witness's own rollup.
  [[nodiscard]] bool is_covered(Time cut, bool was_sent, Time now) const;

 private:
  struct Other {
    Time asked = kLongAgo;
    std::uint64_t rollup = 0;
    /// Of its last rollup that a switch carried, on this node's clock, and when that became known.
    Time proven = kLongAgo;
    Time heard = kLongAgo;
    /// When it last answered, and whether it then said that it is sending on schedule.
    Time replied = kLongAgo;
    bool on_schedule = false;
    RecentLeast round_trip;
  };

  [[nodiscard]] std::int64_t rank() const { return ranks_[index_of(context_->self)]; }
  [[nodiscard]] std::size_t third_beside(std::size_t witness) const;
  void note(std::size_t witness, const Hearsay& word, const ClockReading& clock, bool on_schedule, Time now);

  Context* context_;
  std::uint64_t run_;
  std::vector<Other> others_;
  /// By witness: its place in line.
  std::vector<std::int64_t> ranks_;
  /// How long it takes to hear from both others.
  Duration listening_;
  /// It leaves the others time to answer, and those before it time to start.
  Time earliest_;
  bool leading_ = false;
  /// When another last said that it is sending on schedule.
  Time other_on_schedule_ = kLongAgo;
  Time poll_due_ = kLongAgo;
};

}  // namespace tallycast
