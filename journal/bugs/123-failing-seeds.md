# 123. Some simulated runs miss a flag or pass a bound on traffic

Status: partly fixed

## Found by

The simulator, in nine of 20,000 seeds.

## How it showed

A flood of 1.15 times the limit was missed some 200 ms after a fault, or a node sent a little too much under loss. A scripted test also raised a false flag when its draws changed.

## Cause

Each node learned of a new keeper, or that its path had become quicker, only at its own next beat. Until then clocks disagreed, and traffic counted for less. A node that stepped by a Hello that was half in the fault kept the wrong time for a whole beat. A far node with jitter had too few round trips while its rate was unmeasured.

## Fix

A switch answers every recent Hello again when its time has a new keeper or becomes sure. A node that makes an unforetold step greets again, and has the switch ask all others to. These Hellos leave the beat alone, so the beats stay spread out. A node whose error is between half of the harmless one and all of it greets more often.

After that, two of 8,000 fresh seeds failed, and on 96315e8 none of 12,000. So the rest were found by runs that flood only just after the faults, of which 4 in 6,000 failed,
and by about 250 overloads, of which 6 failed.

| failure | cause | now |
| --- | --- | --- |
| A flag is late when switches have returned behind a queue. | Nodes withhold the time over such a path. One that found it clear waited another beat to tell it. | Fixed. It greets again within 10 ms. |
| A witness sends up to 1.4 times its usual datagrams under loss. | A replica that only publishes asked for a detour, and got the receipts of all 32 blocks. | Fixed. Its Detour names its own block. |
| An aggregator sends 1.3 times as many under a throttle. | The checker took one small rollup for the usual size. With no throttle at all, it counted 1.15. | The checker measures health over two rollups, which is [reviewed](161-eased-checks.md#review). That explains only a part, as a later row shows. |
| A flag is late 120 to 200 ms after jitter or a queue. | A node states its step as an error for a beat. | Fixed, as [bug 2212](2212-step-stated-too-long.md). |
| A flag is late up to 400 ms after an outage. | A new keeper took its time from a node that had misjudged its path. The others stated that step for 300 ms. | Fixed. They state it for a beat. For 300 ms more, a meter thins only the ingresses that follow another keeper than its own. |
| A flag is late about 250 ms after the keeper restarts. | Queues had left all nodes unsure, and no switch took over sooner. | Fixed, as [bug 2211](2211-unsure-time-with-no-keeper.md). |
| A replica that takes sums sends 1.3 times as many at 15% loss. | Over a quarter of its reads must be repeated. | Fixed. At most a fifth are repeated, so under heavy loss more reads wait for their deadline. |
| An aggregator sends 1.4 to 1.7 times as many under a throttle. | Not traced. Seeds 74000015 and 74000051 showed it, of 96 overloads. | Open, and it has no script. |
| A replica that takes sums is stale for 100 ms, soon after an overload. | In seed 91017968, a large rollup came as fast as the replica could read, and its replies waited behind the pages. | Open. It has a script. |

With the [stricter checker](161-eased-checks.md), 4 of 8,000 fresh seeds failed, just before the fix to repeated reads. Two of them are untraced and have no script: 73005546 and 73007370 flag late. They pass on 596a304, which proves nothing.

In 73005039 a replica 500 ms away, behind a policer, never recovered. At that distance one lost update stalls saving for over a second. The counts that were held back then left at four
frames a tick or more, the policer dropped some without showing a queue, and the next stall began. Now a publisher whose saving always takes over 100 ms falls to one frame a tick
when a loss stalls it. With that seed's setback and 18 other draws, 6 never recovered before, and none with a first form of the fix that lacked the test of distance. Two frames
a tick also cured all 18, but the slowest took 8.6 s and not 6.5 s.

One more kind, a late flag under a spray, is [bug 164](164-queues-with-no-classes.md).

Of 102,000 fresh seeds on 596a304, 19 failed, and of 51,000 on c191e2c, 10. Of 20,000 on d6213e9, 9 failed. After bugs 2211 to 2218 were fixed, 2 of 51,000 failed on ad87725.
A change to the protocol draws the seeds anew, so a seed that passes later proves nothing, and each fix has a script.

| seeds | failure | what is known |
| --- | --- | --- |
| 82116069, 82213645, 82306008, 82315144 | A late flag. | Fixed. It was the step to a new keeper. |
| 82507242 | Counts are not saved. | Fixed, as [bug 2201](2201-drift-passes-for-queue.md). |
| 82413408 | A partial reader stays stale while a publisher is deaf. | Fixed, as [bug 2202](2202-manifest-before-its-updates.md). |
| 82404454, 82503486, 85106363, 91017752 | A late flag after the keeper restarted. | Fixed, as [bug 2211](2211-unsure-time-with-no-keeper.md). |
| 91003951, and probably 82006008 and 84000353 | A late flag after jitter. | Fixed, as [bug 2212](2212-step-stated-too-long.md). |
| 82214024, and probably 82212623 | A late flag after the switches paused. | Fixed, as [bug 2213](2213-paused-switch-relays-old-signals.md). |
| 85103652, 91010512, 91010671 | Calls are not saved within a second. | Fixed, as [bug 2214](2214-near-publisher-taken-for-far.md). |
| Probably 82402462, 82410328, 85002869, 85116599 and 85211137 | A witness sends 1.3 to 1.6 times its usual datagrams. | The excess is receipts, and [bug 2215](2215-detours-add-receipts.md) was of that size. |
| 82303040 | No acknowledgment after a leaf lost one switch. | Fixed, as [bug 2216](2216-leaf-puts-off-a-doubt.md). |
| 91017968, and probably 82216157 | A replica that takes sums is stale for 100 ms. | Open, as in the table above. |
| 82316105, 84000315, 86111133 | A replica sends 1.3 to 1.5 times its usual datagrams under a throttle. | Open. The excess is resent updates and unanswered requests for repairs. At 15% loss, about one spell in a hundred passes the bound too. |
| 82013279, 82308510 | An aggregator sends 1.3 to 1.5 times as many. | Open. The first sends mostly rollups in a stop of about 250 ms, for which the [bound is coarse](161-eased-checks.md#review). |
| 86132673 | A far replica is still behind the rollups after 28 s. | Not traced. It may be [bug 2231](2231-whole-rollup-gets-no-room.md). Its setting passed in 26 other draws without that fix. |
| 91016688 | A late flag, as three switches took over at once. | A Hello from before the faults ended was answered again, and misled one replica by 15 ms. Bug 2211 moves that takeover earlier, but the cause stays. |
| 91008260 | No witness is ready. | One that was killed during the cluster's first start passed for one with a lost folder, beside one that had lost it. Founding has changed since, and this was not shown to be fixed. |
| 91015450, 91016294 | A replica takes no rollup for a second. | Not traced. |
| 82511069 | No acknowledgment, 350 ms after the faults. | Two witnesses still ask for updates of lives whose zombies were killed. Not traced further. |
| 85101740, 85206535, 85215277, 85216328 | Bounds, staleness and a late flag, on c191e2c. | Not traced. They pass on ad51e81. |
| 87125687 | A far replica is still behind the rollups after 15 s. | Fixed, as [bug 2231](2231-whole-rollup-gets-no-room.md). |
| 87108946 | A missed flag, as a second new keeper took over. | Fixed, as [bug 2232](2232-old-step-thins-under-next-keeper.md). |
| 87135383 | A replica that takes sums is stale for 100 ms. | Open. Its replies wait behind a large rollup, as in 91017968. |
| 87101738, 87145261 | An aggregator sends 1.4 times as many, just after a spray. | Fixed, as [bug 2234](2234-rollups-stay-large-after-spray.md). |

Four later seeds were traced. None shows a loss or a wrong total, and none is fixed. Each cause has a script that is expected to fail.

| seeds | failure | cause |
| --- | --- | --- |
| 920001704 | A flood is not flagged in time, which the status reports. | [Bug 6941](6941-huge-counts-crowd-out-signals.md). |
| 310001529, and probably 940005012 | A witness sends 1.3 to 1.5 times its usual datagrams. | [Bug 6942](6942-witness-answers-all-at-once.md). |
| 310021912 | A flood is not flagged in time, which the status reports. | [Bug 6943](6943-clock-that-was-ahead.md). |

Of [121,100 fresh seeds before 0.13.0](../runs/release-checks-0.13.0.md#seeds), 14 failed. Those from 1450000000 ran on 956c1e51, and those from 1451000000 on d86b56af.
None shows a loss, a wrong total, a false flag, a false fresh answer or an unreported miss. Their stories were read where the table says more than the failure, and none has a script.

| seeds | failure | what is known |
| --- | --- | --- |
| 1450065181, 1450065302, 1451021633 | A flood of 1.15 times the limit is not flagged in 50 ms. | Each is reported. The first comes 155 ms after both switches restarted, the second as a leaf goes mute, and the third as a switch is killed. |
| 1450016708, 1450034954 | A restarted replica on a narrow link is still behind the rollups after 21 and 14 s. | It says so. In the first, it took no rollup for the last 11 s. |
| 1450052219, 1451026629 | A replica stays stale. | The first is 200 ms after an overload has passed, as in 91017968. |
| 1450063070, 1451038018 | A replica gets no acknowledgment. | The first is 125 ms after a link from a switch to a leaf is lost. |
| 1450077248 | A replica lacks a saved update after 1 s. | The switches had been killed five times. Another replica took the last rollup 2 ms before the bound. |
| 1450072932 | A replica keeps 14.7 MB that it cannot drop. | It is catching up after a spray on 200 replicas, and says so. |
| 1450076763 | A witness sends 1.3 times its usual datagrams while saving has stopped. | It looks like [bug 6942](6942-witness-answers-all-at-once.md). |
| 1451006243, 1451033787 | A replica sends 1.5 and 2.1 times as many, under a throttle and while saving has stopped. | Not traced. |

## Tried

- Taking over after 250 ms whenever the error is above 1 ms changed nothing, since a restarted switch does so already. A shorter wait is within the age that a live keeper's word usually has.
- Doubling an update's wait from its second resend on, up to 60 ms, cut the updates under a throttle from 2.02 to 1.05 times the healthy number. But one test of `LossyRollups` then failed.
- Spreading a rollup of several trains evenly cured the script of the stale replica, and seed 87135383 passes with it. It was not run against the other tests.
- Answering all Hellos again when a switch first learns the time was not needed, once nodes tell it at once.
- Stating a step for less long was weighed on paper. A node that missed the news would then misdate traffic unsaid, which trades a late flag for a false one. So it was done only for a step between keepers,
  where the meter can tell who missed the news. It learns the size from its own step, or from any signal that states one.

## Test

`WhenOneNodeFindsItsPathTheOthersSoonDo` in `tests/sim/clock_rules_test.cpp`, and the script before it, which has a mutant. Over 399 seeds, `AFarPathWithJitterAndLossIsNoWeakness` failed 48 times before the more frequent Hellos, and twice after.

`ASwitchThatWasNotToldTheTimeIsToldAsSoonAsItsPathIsClear` is followed by one with a mutant too, and `Receipts.APublisherThatAsksForADetourGetsOnlyItsOwn` shows the detours. `Reads.AReplicaThatMostlyReadsSendsNoMoreAtFifteenPercentLoss` shows the repeats.
`CatchingUp.AFarPublisherBehindAPolicerDoesNotStallAgainAndAgain` fails in three of its four draws without its fix. `NoErrorIsStated200MsAfterAStepToANewKeeper` shows the step to a
new keeper, and `AReplicaThatIsLateToFollowANewKeeperRaisesNoFlag` has a mutant for the meter's part. With that fix alone, seeds 82116069, 82213645, 82306008 and 82315144 pass on 596a304.

`tests/sim/open_seeds_test.cpp` has what is expected to fail: `ALargeRollupKeepsNoReplicaOnANarrowLinkStale`, and the scripts of bugs 6941 to 6943. It lists no seeds, since they pass by chance after any change.
`Throttles.ResendsDoNotMultiplyTheUpdatesAtThrottledSwitches` passes with the [credit](../credit.md). The other open rows have no test.

## Cost

A FastHello and a FastWelcome each have one more byte. A step costs each node one more round of Hellos, at most ten times a second.
A far publisher that a loss has stalled sends its resends and held counts at one frame a tick until receipts come again.
