// The fast lane's timers, each with its reason. None of them follows the network, so trouble changes no node's pace.
#pragma once

#include <algorithm>
#include <chrono>

#include "tallycast/types.hpp"

namespace tallycast::timers {

using namespace std::chrono_literals;

/// A node greets every switch this often, and an idle replica signals this often. It bounds how long a restarted switch
/// carries nothing.
inline constexpr Duration kFastBeat = 100ms;
/// One answer or Hello has been lost by then.
inline constexpr Duration kMissedBeat = kFastBeat * 3 / 2;
/// A switch, leaf or ingress that has missed three beats is silent.
inline constexpr Duration kFastSilence = 3 * kFastBeat;
/// A long path may be a queue that has never emptied. So a node whose time rests on one greets this often, as does one
/// whose time is unsure and has lost its keeper.
inline constexpr Duration kDoubtfulBeat = kFastBeat / 4;
/// With regions, a meter greets its own switches this often, and is missed after this long. Their replicas then turn to
/// another region within 150 ms.
inline constexpr Duration kMeterBeat = kFastBeat / 4;
inline constexpr Duration kMeterSilence = 5 * kMeterBeat;
/// A switch is overdue when its answer has taken this much longer than the last, and nothing else has come for as long.
inline constexpr Duration kOverdue = 30ms;
/// A way that takes over gets the signals of this time before the old ones were found dead.
inline constexpr Duration kSentAgain = 300ms;
/// A replica goes on using another region until its own has worked for this long. A meter that has restarted may
/// wait nearly as long for the rumour; see Grapevine.
inline constexpr Duration kRecovered = 2500ms;
/// A subscription outlasts any likely run of lost Hellos.
inline constexpr Duration kFastLapse = 3s;
/// A node that learns of a new switch or keeper greets again this soon, so that the common time spreads within a beat.
inline constexpr Duration kNewsBeat = 10ms;
/// Another switch keeps the common time once nobody has heard from its keeper for the first of these. Where
/// rates are so unsure that the nodes' errors would cost flags by then, it does so sooner, but not before the second.
inline constexpr Duration kKeeperLapse = 1s;
inline constexpr Duration kLeastKeeperLapse = 250ms;
/// A node asks for frequent repeats of rises for this long after it has lost an answer, and for less after its start.
inline constexpr Duration kLossKept = 10s;
inline constexpr Duration kLossAssumed = 1s;
/// A replica that is due to wake within this time leaves the kinds that can wait, and its Hellos, until then.
inline constexpr Duration kFastDoze = 10ms;
/// When signals stop for this long behind two leaves, both may be dead, and there is just time to ask the switches.
inline constexpr Duration kStarved = 20ms;

/// Rises are repeated at this interval for this long, which outlasts a burst of loss on a quiet link.
inline constexpr Duration kRepeatInterval = 3ms;
inline constexpr Duration kRepeatedFor = 30ms;

/// Every track is evaluated once in each round.
inline constexpr Duration kRound = 50ms;
/// A flag takes 20 ms of its 50 when nothing is delayed, so traffic that goes unseen for longer than this breaks P8.
inline constexpr Duration kLateSignal = 30ms;
/// Counts whose interval ended longer ago than this enter no rate, and a rate that old starts no alert.
inline constexpr Duration kTooOld = 650ms;
/// What has come over so long a path from another region may be older, since its ingress took it in time. It may have
/// waited for a tick and a sweep too. No flag may come a second after its traffic, however long the path is.
constexpr Duration too_old_after(Duration path) {
  return kTooOld + (path > Duration{} ? std::min<Duration>(path + kRound, 300ms) : Duration{});
}
/// Lists say for this long that signals were late, so that every replica hears of it.
inline constexpr Duration kLatenessShown = 1s;
/// Lateness that comes again within this time is taken to recur, and is reported throughout.
inline constexpr Duration kRecurrence = 3s;

}  // namespace tallycast::timers
