# Clocks that disagree cost a flag, and raise none

## The problem

The history checker killed all switches and started one that was stopped for 9 ms in 10, or 58 in 60. In 12 of 27 such restarts, traffic at 0.9
of the limit that moved between ingresses was flagged, at up to 1.8 times. One run of 20 s gave 46 false flags.

The Hellos waited in the switch's socket, so the switch was told a time that was wrong by half the wait. It became the keeper and called that time exact.
Each replica then stepped to it at its own first quick round trip. Behind that lay a wider fault: the meter reported a signal's stated error, and then added its
traffic as if there were none. See [common-clock.md](common-clock.md) for the clock itself.

## What was built

Each part has a test in `misdating_rules_test.cpp`, and a mutant.

| Part | The case that needs it |
| --- | --- |
| A Welcome says how long its Hello lay in the socket, by the kernel's receive time. | A replica that starts while its switch is starved knows no quicker round trip. It took the wait for the path, and stated no error. |
| While there is no keeper, a node tells the time only over a hop with a small error. | A switch that returns behind a queue in the network moved the time by half the queue, and a deaf replica stayed behind. |
| A signal names its keeper. The meter adds a thousandth of the time since it last had the same one. | A new keeper's rate is not the old one's, and a deaf replica's error knows nothing of that. Two sides of a partition are the same case. |
| A step that no error foretold is stated as error for 100 to 300 ms. | The others have the same step still to take, and do not know. |
| The meter thins what may be misdated. | All of the above but the first two, and any large stated error. |

With E the largest error of any ingress, a record of an ingress that states over 1 ms counts for 22 / (20 + 2E) up to 2 ms, and for 1 / E beyond.
A record that is over the limit by itself counts whole, so a flood through one unsure ingress is still flagged. The sure rate of `clock_error` is E times what it was.
Where many clocks stay unsure, [all are thinned alike](ordinary-datagrams.md#unsure-clocks-hid-the-floods) instead.

## Options that were weighed on paper

- Dropping such records, as for a stalled ingress, leaves no sure rate when every ingress is unsure.
- Thinning all ingresses by W / (W + 2E) is safe, but lets one deaf replica blind the cluster.
- A weight from each ingress's own error is unsafe: errors of 29, 15, 7 and 3 ms add 2.6 ms to a window between them, and the margin is 2.2.
- The switch could wait for a small error before it takes over. After a long outage the nodes' own errors are large, so it would wait for ever.

## What went wrong on the way

Stated errors had cost nothing before, and they turned out to be large in a young cluster. The first version missed a flood in 24 of 2,400 seeds.

- 18 were nodes in their first second, which step as they find their path (2, 50, 68, 762). Such steps are no longer stated.
- In 799, 1260, 1877, 1987 and 2115 the keeper had died before rates were measured, and errors grew by up to 3 ms a second. A switch now takes over after 250 ms in that case.
- In 872 and 2145 a step at the end of a fault was stated for 300 ms, and P8 is owed after 200. A step that the path's length explains is now stated for 100 ms.
- 4127, 4328 and 4625 had errors of 1.4 to 2 ms, and a weight of 1 / E. That led to the gentler weight up to 2 ms.
- In 4159 an ingress that had never had the meter's keeper was taken to have parted from it long ago. 3652 stepped to a long path and back.

## What it cannot see

- A node whose own clock stood still is wrong until its next Welcome, and does not know.
- A queue in the network that a node has had in every round trip since its start passes for the path.
- Bursts that are over the limit for one bin count whole, so two of them can be misdated into one window.
- Between 1 and 2 ms the weight is safe for any one move. Two moves a window apart, between clocks at opposite ends of their errors, can read as 1.07.

## Two tests that hung on a phase

`AReplicaThatLosesNothingHearsFewCopiesFromTwoSwitches` expected two Hellos in a window of 100 ms. Hellos leave up to 10 ms early to ride on a tick, so the window can hold
two rounds: 28 of 199 seeds saw four. It now bounds their spacing. `NoneWaitsForAnIdlePublisher` allowed 7.3 ms, and single seeds give 6.5 to 8.1.
It now takes the mean of eight, which is 7.0 ms, and 9.9 if receipts do wait for idle publishers.

## Seeds

Seeds 1 to 2,400 pass. Of the next 2,400, seeds 3892 and 4108 miss a flood of 1.15 times the limit. In 4108 the clocks state 3 to 5 ms, 190 ms after both switches
returned. 3892 was not examined. The simulator still demands those flags.

Seed 1418 showed a fault in the other lane. Each Welcome put off the next Hello by a whole interval, so a replica 360 ms away sent 12 or 13 in 2 s and not 20, and
one lost answer made it say that a switch did not answer. On such a path the interval now counts from the last Hello.
