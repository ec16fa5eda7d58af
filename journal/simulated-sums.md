# Checking sums in the simulator

**An answer is checked through its vector.** Comparing a replica's successive totals would show a read that goes down, but
not one that mixes two vectors. So whenever an aggregator replies, the simulator notes the vector of that run and
version. Each answer must then equal the sum of that vector's updates in the history, cover the vector of the answer
before, and hold all that was saved before its stated age. The label is the system's own word, but a false one
makes the totals wrong. An answer with no keys has nothing to compare, so its freshness is not checked.

**One seed gave a wrong answer.** The rest was failure to make progress, or cost.

| found by | what happened | cause |
| --- | --- | --- |
| 1 in 10,000 | A restarted replica's first answer lacked updates that were saved before it started (P5). | Its own totals had caught up, but the read went to an aggregator that lagged. With no earlier answer, any was accepted. |
| 42 of the first 1,000 seeds | Every answer stayed stale, or an aggregator kept other totals than the witnesses. | It had the only copy of a dead publisher's updates and offered them, but served no repair. |
| 1 in 1,000 | A replica that had fallen behind never caught up. | Each reply to a read put off the poll that asks for a whole rollup. It takes a client that reads more often than every 20 ms. |
| 4 in 100 | Some replicas behind a leaf got no rates. | Not traced. It ended when stand-ins were deleted. |
| A script | When a fork healed, 72 replicas fetched 28 rollups' worth of pages one by one. | Each repaired the other branch's last rollup, though the next multicast serves both. |
| 1 in 700 | An alert never ended at a replica that was cut off from one switch. | Lists of rates always went through the aggregator's own switch. |

We first blamed the fork script's limit, since the sender multicasts a page once four have asked for it. Tripling the
replicas showed that the cost grew with them: most asked their peers, so the sender never saw four. Ignoring
announcements of the other sender's rollups did not help either, because the replicas had seen the last pages themselves.

**Two mutants survived at first,** those that apply a rollup on the wrong vector. Up to eight rollups in a row start from
one vector, and the scripts ended before it moved.

**One thing is left as designed.** A replica that can send but not hear states that it holds everything back. No rate can then be
proved to be under its limit, so no alert ends anywhere until that replica is repaired or stopped.
