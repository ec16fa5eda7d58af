// The durations that govern rollups and reads, each with its reason.
#pragma once

#include <chrono>

#include "tallycast/types.hpp"

namespace tallycast::sums {

/// Between two cuts. A rollup's size grows far slower than its span, so longer saves bandwidth. But a cut, its sending
/// and a takeover must all fit in the second that convergence may take.
inline constexpr Duration kRollupInterval = std::chrono::milliseconds(400);
/// A rollup is spread over this long, so that it never fills a link that rates share.
inline constexpr Duration kRollupSending = std::chrono::milliseconds(240);
/// Pages leave this often. Each burst wakes every replica.
inline constexpr Duration kBurstInterval = std::chrono::milliseconds(10);
/// A replica's own totals are never older than this while a sender is sound, so past it the next in line takes over.
inline constexpr Duration kRollupOverdue = kRollupInterval + kRollupSending + std::chrono::milliseconds(100);
/// Each aggregator waits this much longer than the one before it, so that they seldom take over together.
inline constexpr Duration kTakeoverStep = std::chrono::milliseconds(40);
/// A node that waits for something asks an aggregator this often. Aggregators always ask each other so.
inline constexpr Duration kKeenPoll = std::chrono::milliseconds(20);
/// Otherwise a replica asks each this often, to read its clock and to learn of a rollup that no switch brought.
inline constexpr Duration kIdlePoll = std::chrono::milliseconds(250);
/// A sending or a repair that has made no progress for this long is given up. The next rollup makes up for it.
inline constexpr Duration kStalled = std::chrono::milliseconds(150);
/// A replica spreads the folding of a rollup over this long, since all on one machine start it in the same instant.
inline constexpr Duration kFolding = 3 * kRollupInterval;
/// An aggregator asks the witnesses about their disks this often. It is the least age that an answer can be sure of.
inline constexpr Duration kDiskPoll = std::chrono::microseconds(2500);
/// A fresh answer has all that was stamped this much longer ago than the freshness bound.
inline constexpr Duration kSavingAllowed = std::chrono::milliseconds(80);
/// How long a query waits for a proof, beyond the round trip to the witnesses.
inline constexpr Duration kProofPatience = std::chrono::milliseconds(20);

}  // namespace tallycast::sums
