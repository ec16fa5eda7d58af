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
| A flag is late 120 to 200 ms after jitter or a queue. | A node states its step as an error for a beat. | Open, but within P8, which gives 200 ms. The seeds ask sooner. |
| A flag is late up to 400 ms after an outage. | A new keeper took its time from a node that had misjudged its path. The others stated that step for 300 ms. | Fixed. They state it for a beat. For 300 ms more, a meter thins only the ingresses that follow another keeper than its own. |
| A flag is late about 250 ms after the keeper restarts. | Queues had left all nodes unsure, and no switch takes over sooner. | Open. |
| A replica that takes sums sends 1.3 times as many at 15% loss. | Over a quarter of its reads must be repeated. | Fixed. At most a fifth are repeated, so under heavy loss more reads wait for their deadline. |
| An aggregator sends 1.4 to 1.7 times as many under a throttle. | Not traced. Seeds 74000015 and 74000051 showed it, of 96 overloads. | Open, and it has no script. |
| A replica that takes sums is stale for 100 ms, soon after an overload. | Not traced. It is seed 71000027 of `overload-sums`, before these fixes. | Open, and it has no script. |

With the [stricter checker](161-eased-checks.md), 4 of 8,000 fresh seeds failed, just before the fix to repeated reads. Two of them are untraced and have no script: 73005546 and 73007370 flag late. They pass on 596a304, which proves nothing.

In 73005039 a replica 500 ms away, behind a policer, never recovered. At that distance one lost update stalls saving for over a second. The counts that were held back then left at four
frames a tick or more, the policer dropped some without showing a queue, and the next stall began. Now a publisher whose saving always takes over 100 ms falls to one frame a tick
when a loss stalls it. With that seed's setback and 18 other draws, 6 never recovered before, and none with a first form of the fix that lacked the test of distance. Two frames
a tick also cured all 18, but the slowest took 8.6 s and not 6.5 s.

One more kind, a late flag under a spray, is [bug 164](164-queues-with-no-classes.md).

Of 102,000 fresh seeds on 596a304, 19 failed. The last two below came from 3,000 more, and fail on 596a304 too. None of the open ones has a script of its own.

| seeds | failure | what is known |
| --- | --- | --- |
| 82116069, 82213645, 82306008, 82315144 | A late flag. | Fixed. It was the step to a new keeper. |
| 82507242 | Counts are not saved. | Fixed, as [bug 2201](2201-drift-passes-for-queue.md). |
| 82006008 | A late flag, 212 ms after the faults. | A replica stepped by 37 ms under one keeper, and stated that for 300 ms. A meter cannot tell who has yet to take such a step. |
| 82503486 | A late flag, 177 ms after both switches restarted. | The replicas stated errors of 22 ms, and no switch had taken over yet. |
| 82212623, 82214024 | A late flag, 200 ms after the switches paused for most of a second. | In the second, the switches relayed all signals that had waited, and a replica was still reading them after 230 ms. The first looks alike. |
| 82413408 | A partial reader stays stale while a publisher is deaf. | Fixed, as [bug 2202](2202-manifest-before-its-updates.md). |
| 82511069 | No acknowledgment, 350 ms after the faults. | Two witnesses still ask for updates of lives whose zombies were killed. Not traced further. |
| 82303040 | No acknowledgment for 100 ms after a leaf lost one switch. | Not traced. |
| 82216157 | Stale, soon after an overload. | Not traced. |
| 82404454, 84000353 | A late flag. | Not traced. |
| 82013279, 82308510, 82316105, 82402462, 82410328, 84000315 | 1.3 to 1.6 times the usual datagrams. | Not traced. The first sends mostly rollups in a stop of about 250 ms, for which the [bound is coarse](161-eased-checks.md#review). |

## Tried

- Taking over after 250 ms whenever the error is above 1 ms changed nothing, since a restarted switch does so already. A shorter wait is within the age that a live keeper's word usually has.
- Answering all Hellos again when a switch first learns the time was not needed, once nodes tell it at once.
- Stating a step for less long was weighed on paper. A node that missed the news would then misdate traffic unsaid, which trades a late flag for a false one. So it was done only for a step between keepers,
  where the meter can tell who missed the news. It learns the size from its own step, or from any signal that states one.

## Test

`WhenOneNodeFindsItsPathTheOthersSoonDo` in `tests/sim/clock_rules_test.cpp`, with a mutant. Over 399 seeds, `AFarPathWithJitterAndLossIsNoWeakness` failed 48 times before the more frequent Hellos, and twice after.

`ASwitchThatWasNotToldTheTimeIsToldAsSoonAsItsPathIsClear` has a mutant too, and `Receipts.APublisherThatAsksForADetourGetsOnlyItsOwn` shows the detours. `Reads.AReplicaThatMostlyReadsSendsNoMoreAtFifteenPercentLoss` shows the repeats.
`CatchingUp.AFarPublisherBehindAPolicerDoesNotStallAgainAndAgain` fails in three of its four draws without its fix. `NoErrorIsStated200MsAfterAStepToANewKeeper` shows the step to a
new keeper, and `AReplicaThatIsLateToFollowANewKeeperRaisesNoFlag` has a mutant for the meter's part. With that fix alone, seeds 82116069, 82213645, 82306008 and 82315144 pass on 596a304. These are expected to fail:

- `AnUnsureTimeHasANewKeeper200MsAfterTheOldOneRestarts`, in `tests/sim/clock_rules_test.cpp`
- `AFloodIsFlagged120MsAfterAQueueThatLastedSinceTheStart`, in `tests/sim/known_findings_test.cpp`

## Cost

A FastHello and a FastWelcome each have one more byte. A step costs each node one more round of Hellos, at most ten times a second.
A far publisher that a loss has stalled sends its resends and held counts at one frame a tick until receipts come again.
