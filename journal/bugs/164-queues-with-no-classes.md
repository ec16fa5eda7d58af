# 164. A spray delays flags on a link with a long queue and no classes

Status: open

## Found by

The simulator, once its links with no classes could queue for 40 ms.

## How it showed

A spray of ten times the capacity had lasted 70 ms, and a flood of 1.15 times the limit was not flagged within 50 ms. P8 is promised under a spray.

## Cause

A link that ignores the fast lane's mark has one queue for signals and updates. A publisher's window shrinks only once a queue has formed, so the first signals of a spray wait in it.

## Tried

A gentler start was built and run against the script. The window's idle size of four frames a tick, and its fastest growth of 25% a tick, were lowered.

| idle frames | fastest growth | misses | of 27 tests of windows, overloads and recovery |
| --- | --- | --- | --- |
| 4 | 25%, 5% or 1% | 17 | |
| 2 | 25% or 5% | 5 | |
| 1 | 25% | 5 | All pass. |
| 1 | 10% | 0 | All pass. |
| 1 | 5% | 0 | One fails, since a large ingress holds counts back under loss. |
| 1 | 1% | 0 | Five fail, three of them for a replica that is still stale after a second. |

That only moves the edge. With one frame and 5%, the misses on links of 400, 500, 800 and 1,200 kB/s went from 28, 26, 7 and 2 to 9, 6, 0 and 0. One frame and 10% would help, but
was not run against the seeds or a real cluster, and would hold back ordinary bursts. A cure needs the link's rate before any queue has shown it. The seeds demand that `status` reports every such miss.

Later, one frame and 10% again cured the script. But a backlog of calls then missed its 400 ms after an outage, in `Stalls.ANearPublisherSendsItsBacklogAgainAtItsUsualPace`.
Three narrower forms kept four frames and 25% for a second after a timeout, after that or a loss, and after those or a queue. Each passed that test, and each still missed floods.

## Test

`KnownIssues.ASprayThatFillsALongQueueWithNoClassesDelaysNoFlag` in `tests/sim/known_findings_test.cpp` is expected to fail.
