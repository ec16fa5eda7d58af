# When an answer lacks too many publishers

**The problem.** Release 0.4.0 called an answer fresh if it had every saved update and at most half of the publishers were silent. That was true to the letter in three
cases where a reader was misled.

| case | what a reader got |
| --- | --- |
| Most replicas hold counts back, as in `held-back.toml`. | 94% of answers were fresh while 95% of ticks were held back. |
| Every node of a young cluster is killed, and four of five replicas stay down. | For 290 ms answers were fresh, and named nobody. |
| A replica's cluster file lacks ingresses that were added and have died. | Answers were fresh, and named nobody. From C there was no way to reload. |

## The rules now

**Holding counts back counts as silence does.** The union of the two lists may be at most `max_silent_share` of the publishers. A second setting was not worth having.
The price is that a lone publisher makes answers stale whenever it holds anything back.

**A hole adds to the age.** An update that waits behind a hole has been stamped, so the reader knows that it lacks something. The age now counts from when that update was due. A hole of a publisher that
is named as silent does not count, because it may never be filled, and every answer in the network would be stale for the 2 s until it is given up. With sums the hole
enters the proof of what was stamped, and so has the same 100 ms.

**A publisher that has been heard in this run counts, listed or not.** Counting every publisher that has a stream would make a cluster stale for good if its file has ever been shortened.

## What is a sign of life

A publisher's clock is placed by the least delay that its updates have had. The first update that a node gets of a stream therefore always seems new, however old it is. The stamp now
caps that date. Each step below was forced by a failure under the new check, which demands that any fresh answer names whoever has been silent for 400 ms.

| step | what was wrong with the one before |
| --- | --- |
| A repair whose switch has restarted is dated by the last proof, since it was not saved before that. | |
| It is dated only by a later update that calls it saved. | Seed 1764: an unsaved update of a dead life was saved 400 ms late, and passed for new. |
| The same holds for a multicast, and a manifest counts only if it is news. | Seed 482, and by its story 2016: frames were held up past their switch's restart, or reached a reader that had never read that clock. |
| Stamps are dated by the Welcome that came back soonest. | A script failed now and then. A Welcome that had waited through a pause made all that waited with it look new. |
| A first Welcome that took over 50 ms dates nothing until a later Hello is answered. | Seed 51023414: a restarted reader's only Welcome was held up for 270 ms. |
| A manifest that cannot be dated never counts. | Seed 61013045: old ones were news to a reader that lagged. See [seeds-0.5.0](runs/seeds-0.5.0.md). |

We considered taking no sign of life from an undated update at all. A reader that restarts while it cannot reach the publishers' switch lives on repairs, and would then be stale for good.

## The simulator

It checks the names and the share in every fresh answer, where it used to skip a reader's first 500 ms, and every publisher that had died before the reader started.
Two tests demanded what P4 now forbids. Freshness is no longer owed while most publishers hold counts back within a second of a fault (seed 1664, where a lone publisher's window was still under one frame).
The test of slow aggregators now demands an age within the bound, and a stale answer that names the holders.

It also ordered updates and not calls, and so missed that a tick's sorting mixed two calls of `publish`. About one run in six now makes several calls in a tick. The checker tells by
the counts alone which calls an update has a part of.
