# A spray's backlog gives way

## The problem

With cores to spare, `spray` holds on the new steady path. On a fuller machine its worst flags took 93 to 257 ms. In a profile the ticks took 18 cores, all in real time at one priority, so a signal waited
behind other replicas' backlogs. Taking counts out of the backlog, sending them and saving them was about half of what the spray cost. The benchmark's adders hold two ticks, and their overflow did not show.

## The options

| option | verdict |
| --- | --- |
| Move the backlog to an ordinary thread. | Not built. The publisher would have two owners again, and each heavy tick a copy and a wake-up. |
| Leave real time once the signal has left. | Not built. The replica's next signal would then wait for a starved thread. |
| Skip the updates of a late tick. | Not built. The next tick makes up for them, and calls of `publish` would wait. |
| **A heavy tick that has waited 2.5 ms for a core sends a quarter of what it could.** | Kept. The credit follows what is saved, so it shrinks for as long as most ticks wait. |

It holds only in real time, where a wait shows that other such threads have the cores. A light tick never gives way, so a backlog drains at full pace once the spray is over.

## What it gained

We ran 200 replicas on 16 cores, with 44,000 keys a tick at 30 of them and then 7,000 at all. The trial had a bound of 3 ms, and no test of the tick's size.

| | worst flag, ms | ticks late at p99, ms | fresh share |
| --- | --- | --- | --- |
| Before | 64, 77 | 21, 22 | 0.58, 0.61 |
| After | 34 | 7 | 0.61 |

`ASpraysBacklogGivesWayWhileTicksWaitForACore` sees about 210 updates with the rule and 525 without, where 660 are usual. We had first expected under 165, forgetting that a backlog may leave faster than usual.

Whole runs of `spray` then alternated with and without the rule, on an older machine. The gain in the worst flag is within the noise there.

| | flag p99, ms | worst flag, ms | drain, s |
| --- | --- | --- | --- |
| Without | 73, 37, 41 | 133, 76, 62 | 1.7, 2.2, 1.8 |
| With | 35, 35, 36 | 78, 64, 62 | 2.3, 1.7, 2.6 |

A witness passed the scenario's 1,024 MiB in one run without the rule and two with it, and reached 1,500. That is not traced.

## After the spray

In a profile of `spray`, the drain filled the machine just after the traffic had stopped, and that run's worst flag fell there. So a light tick's backlog now gives way too, down to 12 frames, and both do from a wait of 1 ms.
In the simulator such a tick sends 12 updates in place of 24. On real processes its gain was not measured by itself.
