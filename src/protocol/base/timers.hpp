// The protocol's timers, each with its reason. Waits that depend on the network are multiples of the retransmission
// timeout instead, which sync/round_trip.hpp measures.
#pragma once

#include <chrono>

#include "tallycast/types.hpp"

namespace tallycast::timers {

using namespace std::chrono_literals;

// Subscriptions.

/// A node renews each subscription this often. It bounds how long a restarted switch sends the node nothing.
inline constexpr Duration kHelloInterval = 100ms;
/// A renewal may be this late, so that it leaves with a tick and needs no wake-up of its own.
inline constexpr Duration kHelloSlack = 10ms;
/// A switch that has answered no Hello for this long counts as down. It is also how long a restarted switch is left
/// alone, because every node must have subscribed there again before its frames reach them all.
inline constexpr Duration kUnanswered = 3 * kHelloInterval;
/// A subscription that is not renewed ends after this long, which is how long a dead node still costs bandwidth.
inline constexpr Duration kSubscriptionLapse = 1s;

// Failover.

/// A switch or leaf that should bring the witnesses' progress is suspected after this much silence, which is three
/// receipts from each. That leaves most of the freshness bound for moving to another.
inline constexpr Duration kSuspectedAfter = 7500us;
/// Doubts about a switch or leaf that are further apart than this have different causes, so the second is not put off.
inline constexpr Duration kDoubtsApart = kHelloInterval + (2 * kHelloSlack);
/// Frames that take this much longer than usual have queued on a slow link, which a leaf should route around.
inline constexpr Duration kLateFrames = 8ms;

// Round trips.

/// The retransmission timeout of a node that has not measured one, and the largest first sample that it believes.
inline constexpr Duration kAssumedRoundTrip = 10ms;
inline constexpr Duration kMostFirstRoundTrip = 50ms;
/// The timeout exceeds the round trip and a switch's batch by at least this, for the scheduler's delays.
inline constexpr Duration kLeastTimeoutMargin = 2ms;
/// The timeout of a node that is behind on its own socket.
inline constexpr Duration kLongestTimeout = 500ms;
/// A node may be 500 ms away, and its link may queue for as long again. No timeout exceeds this.
inline constexpr Duration kLongestRoundTrip = 1s;
/// Backing off stops here, so that a network which heals is used again well within the second that P3 allows.
inline constexpr Duration kMostBackoff = 60ms;

// Batches.

/// A switch gathers frames for between these two times. A longer batch saves sends and wake-ups, and delays flags.
inline constexpr Duration kShortestBatch = 500us;
inline constexpr Duration kLongestBatch = 2500us;
/// A switch has already gathered what a leaf receives.
inline constexpr Duration kLeafBatch = 200us;

// The window.

/// An idle publisher sends an empty update this often. Probes back off to that.
inline constexpr Duration kHeartbeat = 100ms;
/// A publisher that has not been heard for this long counts as silent, so two heartbeats may be lost.
inline constexpr Duration kSilent = 3 * kHeartbeat;
/// An update whose stamp a digest lacks is waited for at least this long. By then the witness has usually repaired a
/// loss of its own, and the next tick has not yet shown the hole to every subscriber.
inline constexpr Duration kLeastResendWait = 8ms;
/// A pull of pages slows down when they queue for longer than this. Signals may share the queue, and links drop from 5
/// ms on.
inline constexpr Duration kHarmlessQueue = 2ms;
/// A replica that holds counts back takes its uplink for full when a round trip lasts longer than this.
inline constexpr Duration kFeedback = 20ms;
/// A window shuts when nothing has been saved for this much longer than is usual. All that it sends after the
/// witnesses have gone must be fetched when they return.
inline constexpr Duration kReceiptsOverdue = 100ms;
/// Saving that always takes long is no sign of trouble, up to this.
inline constexpr Duration kSlowestSaving = 400ms;
/// A publisher that has had nothing saved for this long refuses `publish`, and says why.
inline constexpr Duration kSavingStalled = 1s;
/// What an earlier life left unsaved is offered to the witnesses this often, for two seconds.
inline constexpr Duration kLeftoverInterval = 50ms;

// Receipts.

/// Each witness reports its progress this often, so a few reports may be lost within the freshness bound of 20 ms.
inline constexpr Duration kProgressInterval = 2500us;
/// Where no replica takes updates, Progress only shows its sender that the switch works, and the switch's time.
inline constexpr Duration kUnreadProgress = 25ms;
/// A digest waits at most this long for its block's latest updates to be saved, so that most ticks need only one.
inline constexpr Duration kDigestHold = 7ms;
/// A witness that is alone in its region speaks for a block no more often, so that three send as much as one speaker.
inline constexpr Duration kLoneDigests = 30ms;
/// While a publisher may be waiting, a digest is repeated after this long, in case it was lost.
inline constexpr Duration kDigestRepeat = 25ms;
/// A queue that has not emptied for this long is standing, and no burst. It is longer than a switch's batch.
inline constexpr Duration kQueuePeriod = 5ms;
/// A witness sends its receipts through a second switch for this long after a node last asked, so two requests may be
/// lost.
inline constexpr Duration kDetourKept = kUnanswered + (kHelloInterval / 2);
/// A subscriber doubts its switches when two witnesses' progress has not come for this long, which is four receipts.
inline constexpr Duration kProgressOverdue = 10ms;
/// When receipts come but cannot be read for this long, whole vectors are compared instead.
inline constexpr Duration kReceiptsUnreadable = 12ms;
/// A subscriber looks this often for updates that a witness lacks. Looking costs more than reading a receipt.
inline constexpr Duration kOrphanCheck = 50ms;
/// A dead life's last updates stay pinned until a vector shows them saved, so one is fetched this often meanwhile.
inline constexpr Duration kPinnedCheck = 1s;
/// A path that has brought no progress for this long is taken to be dead rather than late, and vectors are compared.
inline constexpr Duration kPathDead = 100ms;

// Repair.

/// A hole is left alone for this long, because the network may only have reordered two frames.
inline constexpr Duration kReordering = 1ms;
/// An update that nobody has supplied for this long is given up, since its publisher died with the only copy.
inline constexpr Duration kHopeless = 2s;
/// A node that has lacked an update for this long, beyond two timeouts, says that it has fallen behind.
inline constexpr Duration kBehind = 500ms;
/// Repairs share their queue with live updates. The window shrinks when they queue for longer than this.
inline constexpr Duration kMostQueueing = 5ms;
/// Requests for pages are spread out in steps of this length, whose answers fit in any queue.
inline constexpr Duration kPullStep = 1ms;
/// After this long without a repair, what was learned about the path is forgotten.
inline constexpr Duration kRepairPathRemembered = 1s;
/// An update that still moves through the cluster by itself is past within this time and two timeouts. A stream that
/// has stood still for longer is offered to those who lack it, and a partial subscriber fetches what it waits for.
inline constexpr Duration kInFlight = 20ms;

}  // namespace tallycast::timers
