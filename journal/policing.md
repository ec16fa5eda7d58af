# Policing: one share for all ingresses

## The problem

A flag came in 16 ms, and protection after 560, as a blackhole that took the victim offline. A script could not drop at every ingress, since only the leading actor runs it.
The aim was to hold a flood of 2 to 100 times its limit to 0.8 to 1.2 times that, within 50 ms, and to drop nothing else.

## Where the rate comes from

Meters said nothing that could be used. A rise leaves when a sum has just passed the limit, so a flood of 100 times reads as 1.1. A list comes every 200 ms, with the peak since the last.

| option | why not, or why |
| --- | --- |
| Read the cells of the limit's own window. | The first whole window of a flood is complete after 33 to 38 ms, which leaves no slack. A window of a second says nothing of the present. Weights for clock errors would let 1.25 times the limit pass. |
| Start to sum a subject's bins at its rise. | At twice the limit the rise comes after up to 20 ms, and two whole bins more are complete at 48. |
| **Keep a second lane of cells, one bin wide, for keys whose limit polices.** | It is the existing `Cells`, so the past is there when the rise comes. It costs a meter a second add for each such record, and nothing if no limit polices. |

The first two were ruled out by this arithmetic, and not built.

A reading is of a whole window, because traffic in bursts makes short readings alternate, and a share that follows 20 ms late could then pass every burst. While the rate is changing it is of the last 10 ms.
A first draft began the reading at the first bin that was over the limit. That depends on the limit, so a host and its prefix would have read the same flood differently, and the difference would have been charged to the neighbours.

## The rule

Every ingress passes the limit over the rate. The design also added the ingress's own growth since the report. That was left out: when a flood moves, its new ingress would count it twice until the next report, and pass half of the limit.
With one share for all, a move changes nothing. The price is that growth passes for 20 to 30 ms, and so does each pulse of a flood that pauses.

**TCP.** I expected random drops to suit it. But the loop has 25 ms of delay, so the first loss comes when the senders are a few percent over, and with 60 packets in a window nearly every sender loses one, and all halve together.
These are 100 Reno-like senders with round trips of 10 to 80 ms, over 20 seeds of `policing_test.cpp`:

| dropped share, where *e* is the excess's | delivered, in limits |
| --- | --- |
| *e* | 0.71 to 0.81 |
| **3*e*², up to *e*** | 0.86 to 0.96 |

The second lets at most 1.09 times the limit through, and is the same from 1.5 times on.

**Nested limits.** The design did not foresee them. A flood on one host also passes its prefix's limit and its group's sum, and policing those would drop 99% of every neighbour's traffic.
So the wider limit sees its rate less what the narrower ones drop. At 100 times the limit, an error of 1% in that difference is a whole limit, and the two readings come in different frames. Three rules make the error fall on the safe side:
the narrower excess counts at its recent highest, and a quarter more; a wider subject's rise must be read twice; and what the narrower ones let through is a floor, which keeps a carpet's sum exact.
Counting only what the narrower limit passes would be exact, but needs a second stream of signals, and fails in the same way during the first 25 ms.

**Spared addresses.** Leaving an exempt address out of a prefix's drops would let its flood through, and drop its neighbours in its place. So such a prefix is not policed. Allowed addresses need no such rule, since they are in no rate.

**New rules.** Renaming a group changes the ids of its limits for hosts, and nodes take up rules at different moments. The host's readings then stop while the prefix's go on, and the prefix would be charged with the host's flood. So an excess counts for 2 s after its last reading.

**Limits that only overlap.** At first any two limits that could share a packet were nested, to be safe. A tester then sent fragments and SYNs to one host, and the first flood's excess hid the second whole. Now only a limit that lies wholly inside another counts as narrower.
