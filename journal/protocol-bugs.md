# Protocol bugs, and what found them

The first 3,000 seeds of the simulator failed 272 times. No seed, then or later, gave a wrong total, a lost saved update
or a repeated stamp. Nearly every failure was in what had only been reasoned about, which is timers, clocks and load.
"Test" names a test in `tests/sim/faults_test.cpp` unless it says otherwise.

| after fixing | seeds | failed |
| --- | --- | --- |
| nothing | 3,000 | 272 |
| 1, 2, 3 and half of 4 | 6,000 | 105 |
| 4, 5 and half of 6 | 6,000 | 41 |
| 6 and 7 | 40,000 | 6 |

The last six all had a witness ring of 16 updates during a failover. In three a snapshot replaced repair and hid a 30 ms
flood; the other three were not traced. The manual asks for seconds of traffic in that ring, so for a while the simulator
did not fail a node under a flood with the smallest one. That hid a real fault: see 15.

## 1. Pinned registers collapsed under their own retries

**Symptom.** With 4 or 5 registers, a cluster never recovered from a fault: no acknowledgment for over a second. In runs
with no fault at all, three seeds gave a fresh answer that lacked an update stamped over 20 ms before (P4).

**Cause.** A miss told the publisher to retry and pinned the slot for 200 ms or until its first use. A resent or doubled
update missed twice, and the second retry was for an update that had been echoed by then, so nothing came. The slot sat
idle, more updates timed out, and those made more doubled misses. The P4 failures were the same mechanism at its best: a
stream spans all topics, so one missed update holds up the stamped ones behind it, for a round trip for each miss.

**Options.** A pin that follows the measured round trip would end the collapse, but still serves one topic for each
register and round trip, and leaves P4 broken. We did not build it. Instead the control plane takes the missed packet,
maps its topic and puts it into the pipeline again in the same turn. Past the write budget it drops it. That removes a
message kind, a queue and the pin, and no frame outlives its batch. It departs from the starting design.

| 12 simulated seconds of `eviction.toml`, 500,000 prefixes | retry | resubmit |
| --- | --- | --- |
| datagrams | 17.20 million | 16.82 million |
| repair requests | 113 | 0 |
| resends | 51 | 0 |

So with 65,536 registers the old way worked, and only the shrunken limits showed the fault.
Tests: `OneRegisterServesManyTopicsFromAfar`, `ALoadBeyondTheControlPlaneSlowsDownAndStaysRight`.

## 2. A replica that lost one switch never saved again

**Found by** the partition test between network namespaces. The simulator missed it, because it demanded service only
after healing or with a whole node lost.

**Cause.** Each witness sent its receipts through one switch, and had no reason to leave one that worked for itself.

**Options.** Receipts through every switch multiply their cost by the switches, up to 16. Following the publishers'
updates does the same with `spread_over_switches`. So a replica that cannot hear every switch asks for a detour through
its own, and a healthy cluster pays nothing. Seeds now cut single links and demand service through them, which showed
that a leaf needs to ask too. Test: `AReplicaThatCannotHearTheFirstSwitchUsesTheSecond`, with and without leaves.

## 3. One slow round trip misplaced a publisher's traffic for seconds

**Symptom.** Innocent keys flagged just after a restart, and 30 ms floods missed long after a fault (P8).

**Cause.** A publisher stated half of one round trip as its delay to the switch. A pause could make that 65 ms too long.
Subscribers keep the least offset, so they placed its ticks too early for up to 4 s.

**Fix.** It states half the least recent round trip, and zero for the first 500 ms. Too little is corrected at once and
too much is not. A later seed showed the same kind when a route got faster: updates take it before the publisher has
measured it. Subscribers now raise the offset by as much as the stated delay falls.
Test: `AFasterRouteDoesNotMisplaceAPublishersTraffic`.

## 4. Two lives of one publisher overlapped in time

**Symptom.** A key at 0.9 times the threshold was flagged at 1.03 to 1.30 times (P8).

**Cause.** Each life has its own offset. A dead life's leftovers that were first heard late were placed on top of the
new life's ticks.

**Fix.** A new life starts where the earlier ones were placed, and once it has, their updates count in totals but not in
rates. Our first fix only pushed the old life past the new, and the new one's next tick then landed on it: 8 seeds of
6,000 still failed. Every seed now carries a key at 0.9 times the threshold from start to end.

## 5. A replica that only publishes took over 120 ms to leave a dead leaf

It hears nothing but its own acknowledgments, so it allowed a heartbeat's silence. Now the wait starts at an echo.

## 6. Snapshots that could never be taken

**Symptom.** Nodes with small rings refused 15 snapshots in a row, or installed one after another, and stayed stale.

**Cause.** A node kept dropping bodies while it waited, so the image lacked them when it came. The server then offered the
same image for 200 ms. This needs only a ring that turns over faster than a snapshot arrives, and 32 MiB lasts under
200 ms at 1,500 Mbit/s.

**Fix.** A waiting node drops nothing, up to four times its ring, and asks for an image newer than its last.
Test: `ASlowSnapshotIsNotOvertakenByTheRing`.

## 7. One pause raised the timeout to 500 ms

**Symptom.** Totals did not converge within 1 s (P3), though the missing updates were at a peer and nothing was refused.
We first took it for part of 6.

**Cause.** Each sample was capped at twice the timeout, but a pause releases dozens of late answers together, and each
raised the cap for the next. With the switches down there were no samples to lower it, and back-off multiplied it by 8.

**Fix.** Slow samples count once for each round trip, fast ones shrink the estimate quickly, and back-off stops at 60 ms.
Test: `AnswersThatOnePauseHeldUpDoNotSlowLaterRepairs`.

## 8. A slow recovery could end without a saved update

**Symptom.** A witness sent receipts while it lacked an update that was saved before it started (P5). It took a kind of
fault that we added after seeing which mutants the seeds missed: rationing updates among the witnesses.

**Cause.** It covered the empty vector of a second witness that was recovering, and waited for the third. The second
finished, the third lost its disk, and its vector, now empty too, replaced the one that was awaited. Nothing saved was
at risk, because the first had kept all that it ever acknowledged.

**Fix.** A vector stops counting when its witness restarts or finishes recovering, and each must be heard again after the
other's is captured. Test: `ARecoveryThatOutlastsTwoOthersStillCatchesUp`.

## 9. Two short rings forced a snapshot

Any two answers of "gone" started one, though a witness still had the bodies, and retries chose witnesses at random, so
they could keep asking those that shared the loss. A flood during a leaf failure went unflagged. A replica's word
now counts only when the witnesses do not answer, and retries take the witnesses in turn.

## 10. A leaf never left a switch that it could not hear

It moved only if the other switch answered while no request to its own was in flight, and the two requests always left
together. Its subscribers lost two witnesses' receipts. It now also moves when the other has answered twice meanwhile.

## 11. A life that only one replica had heard of

**Symptom.** One witness died, and one replica got no more acknowledgments, though both others' receipts reached it.

**Cause.** Earlier, a witness had chosen a life, named it in an answer to that replica, and been killed before it
announced it. Its next run took a lower one. The replica had ignored that witness ever since, with no sign until it needed
it. The same kind existed for publishers: a subscriber that learned of a life that never finished registering called its
real publisher silent for good.

**Options.** Naming only lives that are on disk narrows it, but that disk may be lost. So the replica tells the witness
which life outranks it, and the witness recovers again with a higher one. A publisher's life now displaces another only
once it has published. Tests: `AWitnessLifeThatOnlyAReplicaHeardOfIsOutranked`,
`APublisherLifeThatOnlyASubscriberHeardOfSilencesNobody`.

## 12. A hole that nobody could fill delayed the updates before it

A dead life's spool had a gap. Asking for it drove that stream's back-off to its limit, so updates before the gap
spread by one hop every 60 ms or more, and a replica stayed stale for 100 ms on a sound network. A node that says it has
more now restarts the back-off. It showed in one seed of tens of thousands, and has no scripted test.

## 13. Four late flags in 100,000 seeds

All four were floods of 1.15 times the threshold that were not flagged in 50 ms. None has a scripted test.

- Twice a leaf failed, and repair spent a timeout on each peer that shared the loss. Our first fix, one peer and then
  each witness, made it worse: 14 late flags in the next 100,000 seeds, all at leaf failures, because every witness can
  be on that leaf too. Retries now go to a peer, a witness, the publisher and another witness, and one of those must
  have the update. The next 100,000 had no late flag at a leaf failure.
- Once a witness's "gone" waited out a back-off before the next witness was asked. It no longer does.
- Once a publisher's ticks were placed 12 ms early after a slow spell. By our reading its stated delay had passed through
  zero at a switch's restart, which hid the fall that 3 relies on. Round trips now outlast an epoch.

## 14. What the last 100,000 seeds left

Three late flags, and nothing else.

- A repair's retry had been timed with a timeout from a slow spell, and did not move when the timeout shrank. It does now.
- A life that had died while registering surfaced at a witness, so its successor stopped publishing for 300 ms and its
  share of a flood was missing. See 18.
- One, at a deaf switch shortly after 25 ms of jitter, was not traced. Nor was one like it, at a mute switch, in 16,200
  seeds after the fix above.

## 15. A witness's ring was shorter than a leaf's failover

**Search.** 32,000 fresh seeds had no failure. Few seeds reach a weak flood during a failover, so we patched a
copy of the simulator to end every run that way, mostly at a switch. 12,000 seeds of that had no failure either. With the
bound cut from 50 to 42 ms to show near misses, about 14,000 more gave five, and four of those met the real bound. We
had expected a switch. The fifth was at a leaf.

**Cause.** The witnesses' rings of 16 KiB held under 16 ms of that seed's traffic. The replica left its dead leaf after
11 ms and asked by identity 5 ms later, when every witness had dropped the bodies. It took a snapshot, and the flood
inside went unseen. These are the same symptoms as the failures that we had put down to too small a ring, and had left
out of the seeds.

**Options.** Keeping every body 30 ms longer would add 30 ms of traffic to every snapshot and checkpoint, also where the
ring is ample. So a witness delays a trim only while bodies are already outliving its ring, and take under a quarter of
its limit for them. With the default ring it does not.

| 8,000 seeds, of which those with leaves and witness rings of 4 or 16 KiB ran, and lost a leaf under a flood | before | after |
| --- | --- | --- |
| late flags | 21 | 0 |
| snapshots, including those of earlier faults | 3,376 | 2,637 |

Seeds now fail nodes under floods with every size of ring. Test: `RingsShorterThanALeafsFailoverStillRepairIt`.
The two untraced failures of 14 did not come back, and we do not know which change ended them, if any did.

## 16. What the stricter seeds left

Seeds 800,001 to 822,000, on the code of c130277, had three failures, none of P1 to P7. See 17 and 19.

- **803965 and 811673, late flags.** One leaf had lost its link from one switch, while a publisher went on using that
  switch. The leaf's subscribers, two witnesses among them in the first seed, then get those updates only by repair. Each
  node asked that shares the loss costs a timeout of 5 ms. In both seeds a replica waited over 20 ms for its own update.
- **814547, liveness.** A replica stayed stale for 100 ms around a leaf's failure, with rings of 4 KiB. It had three more
  updates of a dead life than any witness, so it could read no receipt. That stream also had a hole that nobody could
  fill, as in 12.

## 17. A lost link from a switch was survived on repairs

**Cause.** We had put the late flags of 16 down to slow repair. But nobody should have been living on repair. Subscribers
did leave a leaf that had lost its switch. Then the leaf asked for the detour of 2, which brought receipts but no updates,
so it looked well, and they went back for good. The seeds also allowed 400 ms after cutting a link, which P8 does not.

**Options.**

- A detour for updates too makes every subscriber pay twice for one bad link.
- A leaf could take the missing frames from another leaf, but two deaf leaves would pass them round for ever.
- A deaf leaf could stop answering. But it cannot tell a lost link from a dead switch, and then no leaf would answer.
- We chose that the leaf says which switches it lacks. A subscriber hears the switches itself, so it can tell the two apart.
  It is a new kind of message, sent only while a leaf lacks a switch, so the wire version stays.

We measured with a copy of the simulator that cuts a link from a switch in the middle of three weak floods, in every run.

| 25,000 seeds | failed |
| --- | --- |
| before | 1,099 |
| A leaf asks a switch that is quiet for 4 ms and tells its subscribers; a publisher asks when its receipts are overdue | 26 |
| With the repair of [repair.md](repair.md) that answers "I lack it", which we had expected to end the rest | 24 |
| An idle subscriber asks too, and a restarted switch is no reason to stay with a deaf leaf for 300 ms | 2 |

The last two had leaves and the widest network, with round trips of up to 3 ms. Finding the loss, moving and repairing
take about 25 ms there, and a weak flood leaves 20 to 30. Seeds now cut links under floods, and the link to an only leaf.
Tests: `NobodyLivesOnRepairsBehindALeafThatCannotHearASwitch`, `SubscribersGoHomeOnceTheirLeafIsAsGoodAsTheOthers`,
`ALinkFromASwitchThatIsLostDuringAFloodDelaysNoFlagAndStopsNoSaving`, `AnIdleSubscriberThatLosesASwitchFlagsInTime`.

## 18. A run that died while registering stopped its successor

**Cause.** The running process could not tell that life from a real successor's, so it stopped for 300 ms to see whether
the life would publish.

**Options.** Publishing through the wait still stops acknowledgments, and partial subscribers wait for those. Registering
again at once lets an old process outrank its real successor. Reserving a life at two witnesses first fails when one
restarts. But a witness can tell: a successor is still asking it, and a dead run is not. So the process asks at once, and a
witness refuses while the later life has asked within 100 ms or has published. The rule for acknowledging is unchanged, and
so is the model. If the network holds a dead run's request and delivers it late, acknowledgments still wait those 100 ms.

The runtime had relied on the pause to notice the change of life. Without it, the new life's update 1 would have answered
a caller that waited for the old life's, so callers are now matched by life.
Tests: `ARunThatDiedWhileRegisteringDelaysNoFlagWhenItTurnsUp`, `AnOldProcessGivesWayToASuccessorThatIsSlowToRegister`,
and `tests/unit/runtime/waiters_test.cpp`.

## 19. Having more than the witnesses made a replica stale

**Cause.** Pieces of a dead life's tail lay with different nodes, each held behind a hole. A held update is neither served
nor offered, so the tail advanced one piece at a time, for 300 ms in seed 814547. A replica that was a piece ahead could
not match the digest in any receipt.

**Options.** Spreading faster shortens each stale spell, and leaves their number. But that replica lacks nothing. Weights
are odd, so the difference of two digests gives, for each dead life, the one number of updates that would explain it. If
that is within the life's unsaved tail, the receipt is read. Each such update adds 2^-64 to the chance of a false match.
A replica that is ahead in two dead lives at once still waits for them to spread.
Test: `AnOrphanThatTheWitnessesLackMakesNobodyStale`.

## 20. Four more, each in one seed

| fault | fix | test |
| --- | --- | --- |
| After a move, the first resend went to "the other switch", which was the dead one. | It goes to the switch after the one last tried. | `NoUpdateIsResentThroughTheSwitchThatLostIt` |
| In that seed the publisher also waited for a repair of its own update. | It takes its own copy. | `AReplicaNeedsNobodyToRepairItsOwnUpdate` |
| A replica that only publishes skipped others' receipts unread, took its leaf for silent, and was away each time that its own came. | A skipped frame is a sign of life. | `AReplicaThatOnlyPublishesKeepsALeafThatBringsOthersReceipts` |
| A life's first updates came by repair, so they were placed 12 ms late. Its next ticks overlapped them, and a flood was missed. | A repair is dated by its stamp. Stamps are unsigned, but one who can alter a repair can also drop it. | `TrafficThatCameOnlyByRepairKeepsItsPlaceInTime` |

## 21. What 200,000 seeds left after that

Seed 4,150,330 at c2484c5. A witness with a ring of 4 KiB had lacked part of one stream since a partition,
and had refused a snapshot. Another witness then went deaf, and that stream went unsaved for 100 ms. The first heard "gone"
once more in that time and asked for no snapshot. By our reading it waited for a second "gone", behind the longest back-off.
One witness's word is now enough once all have been asked (ec70520). With just that change, the seed passes at c2484c5.
Test: `TakesOneWitnessAtItsWordOnceOthersHaveNotAnswered`. [unseen-loads.md](unseen-loads.md) has one more seed.

## 22. Two more ways to miss a short flood

**Seed 9341906.** Repaired updates were placed 1.5 ms early, and we blamed that. Adding up the placed traffic gave 1.1 times the
threshold, so it was not the cause. The detector's recall had asked for 7,000 entries from a queue that held 3,400, because the
queue's length followed a ring of 4 KiB. It now has at least 65,536. Test: `AShortRingDoesNotHideAFloodThatComesInABunch`.

**An offset that jumps.** When the least delay of the last 2 to 4 s is forgotten after a route has become slower, every publisher's
offset rises at once. In one seed that left a hole of 3.7 ms in a window. A rise of up to 50 ms is now taken up at 2%.
Test: `TakesUpASlowerRouteWithoutAGapAndAStoppedClockInOneStep`.

After both, 208,000 seeds at 92aa14b, 104,000 at 0867b7b and 104,000 at 5c5bd2d had no failure.

## Found by reading, or by unit tests

| fault | fix | test |
| --- | --- | --- |
| A witness cut off from the other two kept every body and its whole log, without limit. | Past twice its ring it takes updates only from witnesses. | `LoneWitness`, which failed with 5 MB kept |
| Witnesses exchanged a row for every life there had ever been, 50 times a second. | Lives on which a digest agrees are left out. A node that starts still fetches them all. | `EarlierLivesStayOutOfTheWitnessesRoutineMessages` |
| A witness that recovered a second time in one process could report an old end of a stream, until its next sync. | It is active only after that sync. | none: no seed or script has shown harm |
| A life that died while registering could stop its successor for 1 s. | 300 ms. | the seeds' bound on recovery |
| A clock slewed past the drift bound understated every later age. | An answer that contradicts the samples replaces them. Ages can still be wrong during the slew. | `tests/unit/state/hostile_test.cpp` |
| One unsigned stamp from the future stayed in a witness's receipts for the epoch. | Stamps are bounded by the last signed answer. | the same |
| A repair run of no updates looped for ever, an image could ask for 4 GiB, and one could carry a body of no topic. | Each is refused. | the same |
| A clean stop reported all as saved after a later life had cut counts off. | It reports that they are not. | a check at every turn of every seed |
| A witness with a failed disk went on answering, so those that waited for it reported no problem. | It ignores its input. | `AWitnessWhoseDiskFailsIsReportedByThoseWhoWaitForIt` |
