// The durations that govern rollups and reads, each with its reason.
#pragma once

#include <chrono>

#include "tallycast/types.hpp"

namespace tallycast::sums {

/// The least time between two cuts. A rollup's size grows far slower than its span, so longer saves bandwidth. But a
/// cut, its sending and a takeover must all fit in the second that convergence may take.
inline constexpr Duration kRollupInterval = std::chrono::milliseconds(400);
/// A train of pages leaves this often, which comes to 75 Mbit/s. A rollup that takes longer than the interval at this
/// pace puts off the next cut, so a replica's cost stays the same as the load grows.
inline constexpr Duration kBurstInterval = std::chrono::microseconds(6500);
/// Trains leave on a beat of the witness's clock, so that its digests can meet them at the switch.
constexpr Time next_beat(Time after) { return after + kBurstInterval - (after.time_since_epoch() % kBurstInterval); }
/// A rollup goes faster if it would otherwise take longer than this.
inline constexpr Duration kLongestSending = std::chrono::milliseconds(900);
/// From this round trip on, asking for a lost page costs more than the spares do.
inline constexpr Duration kFar = std::chrono::milliseconds(8);
/// It takes at most this once traffic has stopped, since totals must then converge.
inline constexpr Duration kRollupSending = std::chrono::milliseconds(200);
/// Traffic may have stopped when it has brought few entries for this long.
inline constexpr Duration kLull = std::chrono::milliseconds(50);
/// The next in line takes over when the last rollup is this old, unless another is being sent on schedule.
inline constexpr Duration kRollupOverdue = kRollupInterval + kRollupSending + std::chrono::milliseconds(100);
/// Each witness waits this much longer than the one before it, so that they seldom take over together.
inline constexpr Duration kTakeoverStep = std::chrono::milliseconds(40);
/// A node that waits for something asks a witness this often. Witnesses always ask each other so.
inline constexpr Duration kKeenPoll = std::chrono::milliseconds(20);
/// Otherwise a replica asks each this often, to read its clock and to learn of a rollup that no switch brought.
inline constexpr Duration kIdlePoll = std::chrono::milliseconds(250);
/// Under a freshness bound of over the first, a replica's own totals can be fresh, and must name silent publishers in
/// time. So it asks as often as the second.
inline constexpr Duration kLongBound = std::chrono::milliseconds(100);
inline constexpr Duration kWatchfulPoll = std::chrono::milliseconds(100);
constexpr Duration idle_poll(Duration freshness_bound) {
  return freshness_bound > kLongBound ? kWatchfulPoll : kIdlePoll;
}
/// A witness's word on who is silent holds for this long, so one round of those polls may be lost.
constexpr Duration lists_last(Duration freshness_bound) { return (2 * idle_poll(freshness_bound)) + kWatchfulPoll; }
/// A replica that waits for nothing takes in its pages, folds, and looks for a lost head at least this often.
inline constexpr Duration kNap = std::chrono::milliseconds(110);
/// A sending or a repair that has made no progress for this long is given up. The next rollup makes up for it.
inline constexpr Duration kStalled = std::chrono::milliseconds(150);
/// Even an idle replica saves heartbeats, so saving has stopped when none of its updates has been saved for this long.
inline constexpr Duration kSavingStopped = std::chrono::milliseconds(200);
/// If no witness answers either, it compares its totals with a peer's this often.
inline constexpr Duration kComparison = std::chrono::milliseconds(60);
/// A witness tells the others about its disk this often. It is the least age that an answer can be sure of.
inline constexpr Duration kDiskPoll = std::chrono::microseconds(2500);
/// A fresh answer has all that was stamped this much longer ago than the freshness bound.
inline constexpr Duration kSavingAllowed = std::chrono::milliseconds(80);
/// A witness's slack, in round trips to the next. A proof takes one, and a lost update two more to be missed and
/// fetched.
inline constexpr int kRoundTripsOfSlack = 3;
/// How long a query waits for a proof, beyond the slack of its witness.
inline constexpr Duration kProofPatience = std::chrono::milliseconds(20);

}  // namespace tallycast::sums
