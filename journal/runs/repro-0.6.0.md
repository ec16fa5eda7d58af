# The finders' first scripts, on 0.6.0

The 213 scripts that first showed bugs 70 to 910 were run on 2d48eab, six at a time, on 20 cores that others were loading too. Their controls were not run.
One pass of a script that rests on a race proves little.

178 passed at once, 3 showed their bug, and 32 were not judged. Those 35 are below. In the end 209 passed, 2 showed their bug, and 2 could not be judged. None was found to be a regression.

| scripts | first run | cause | verdict |
| --- | --- | --- | --- |
| 91, 104, 106, 107, 117, 118, 254, 259, 260, 501 to 503, 508, 511, 512, 515, 516 | Not judged | The build lacked the shared library, which they install. | They pass on a whole build. |
| 70, 96, 108, 110, 109 with a narrow link, the three of 204, and 252 with `--updates` | Not judged | The machine was too busy for their set-up. | They pass, at the second to fourth try. Every earlier try ended in the set-up. |
| 255 | Not judged | Its witnesses may not write beside the cluster file, so they need `tallycast found`. | It passes with that. No other script needs it. |
| 253 | Not judged | It waits for a demand for `accept-loss` that no longer comes. | It passes when it goes on without one. |
| 804, the undo | Not judged | Since bug 805, a second renumbering needs `--not-started`. | It passes with that. |
| 608 | Shows | It names no ends of its tunnel, and so asks for the guess that bug 754 forbids. | It passes with `mirror_from` and `mirror_to`. |
| 906, the later flood | Shows | Its exporter's uptime counts datagrams. | It passes with a true uptime. |
| 74, the alerts | Not judged | The same uptime. | With a true one it shows, in 7 of 8 prefixes. That is [the open part of 74](../bugs/74-late-sflow-bans.md). |
| 109, with 20 million prefixes | Shows | It needs 10 idle cores. | It showed in 3 of 3 runs, at 40 to 47 s, the last with about 14 cores idle. 3d0b0ea, which [took 3 s on a quiet machine](../bugs/109-slow-snapshot.md), took 48 s here. So it is no regression, but the fix does not hold on shared cores. |
| 71 | Not judged | It demands that saving resumes while the only holder is cut off, which [the fix](../bugs/71-totals-split-after-loss.md) refuses. | The fix's tests replace it. |
| 94 | Not judged | A replica gave no status in time. It also looks for the few replicas that meter for all, and there are none now. | The fix's test replaces it. |

The six changes to scripts were made in a copy, by a model that wrote none of the fixes.

The 118 scripts of bugs in inputs and bans were run again on 0d24880, after that day's changes to sFlow and to the actors. All passed but that of 74.
