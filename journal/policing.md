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
With one share for all, a move changes nothing. The price is that growth passes for 20 to 30 ms.

**Pulses.** I first accepted that each pulse passes too. A tester then got 94% of a flood of any size through, with 20 ms on and 40 off, and the seeded test delivered up to 44 times the limit.
Holding the last share for longer would have dropped harmless traffic after every flood. So a meter looks for three pulses in its bins, and only then reports their mean, until the next is 30 ms overdue. That delivers 0.8 to 1.2 times the limit from the fourth pulse on.
Irregular pulses need [a cap at each interface](#a-cap-at-each-interface).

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

Two of these rules, and the one for new rules below, [have since been replaced](wider-limits.md).

**Spared addresses.** Leaving an exempt address out of a prefix's drops would let its flood through, and drop its neighbours in its place. So such a prefix is not policed. Allowed addresses need no such rule, since they are in no rate.

**New rules.** Renaming a group changes the ids of its limits for hosts, and nodes take up rules at different moments. The host's readings then stop while the prefix's go on, and the prefix would be charged with the host's flood. So an excess counts for 2 s after its last reading.

**Limits that only overlap.** At first any two limits that could share a packet were nested, to be safe. A tester then sent fragments and SYNs to one host, and the first flood's excess hid the second whole. Now only a limit that lies wholly inside another counts as narrower.

## A carpet's start

A meter reports 128 readings in a turn, so 400 flooded hosts take four turns, and their prefix was read twice before that (bug 12905).

| option | why not, or why |
| --- | --- |
| Report every reading at once. | 4,096 readings are over 100 kB for each replica in 5 ms. |
| The replica waits while it goes on learning of new hosts. | Another prefix's carpet can take all the turns, and this one then seems to have no flooded hosts. |
| Wait only for hosts that were never read, as the bug's file proposed. | The first reading of a host was zero in the log, since it is of bins 13 ms old. A carpet that grows has no new hosts. |
| **Each report states its meter's lag.** | A wider limit confirms a rise only once all others were read since. It costs four bytes, and nothing under 128 floods. Above that, a wider limit starts up to two rounds of readings later. |

Only the last was built. In ten starts of a carpet on 400 hosts, the neighbour lost 70, 97 and 111 of about 4,500 packets before, and none in five runs after. With 600 hosts it lost 103 and then none, and with 2,000 it lost 340 and then none.

## A cap at each interface

A pulse of 20 ms is over before its share has come (bug 12801). What one interface gets is never more than the network does, so an interface that has passed more than the limit in a window has its own proof.
A plain token bucket lacks that proof: once a flood has emptied it, it drops bursts that are under the limit. So the kernel counts windows.

These are single runs on three busy cores, through one veth. TCP had a limit of 300 Mbit/s. The pulses were 30 times their limit, for 20 ms in every 220.

| the interface drops | one TCP flow | twenty | pulses, in limits |
| --- | --- | --- | --- |
| Only by its share | 567 | 987 | 2.2 |
| Also the rest of a window that has had 1.2 limits | 38 | 77 | 0.3 |
| **The same at 1.1 limits, and only once 250 ms of savings are spent too** | 285 | 241 | 0.7 |

I expected the second to be enough. But TCP spends a window's allowance at once, and then times out for 200 ms. Savings give it that time back. What the cap drops is charged to them as well, so a flood that does not back off soon has none.

A wider limit has no cap, because it could not tell a new flood on one host from the neighbours' traffic. A cap lasts only while a meter is heard, so a replica that is alone still drops nothing.
The library's packet threads share no counter, and have no cap.

## With real packets

`bench/police/measure.py`, with four ports, a limit of 20,000 pps for each host, and floods of 2 to 99 times that. These are single runs on a shared machine of 32 cores whose other work was paused.

| cluster | floods | held after: p50, p99, worst | delivered in 20 ms, from 50 ms on: p1 to p99, and all | the neighbour lost |
| --- | --- | --- | --- | --- |
| Replicas meter, tc's hook | 100 | 21, 32, 166 ms | 0.89 to 1.12, and 0.83 to 1.20 | 0 of 221,753 |
| Three aggregators, XDP | 40 | 21, 34, 34 ms | 0.90 to 1.12, and 0.86 to 1.16 | 0 of 89,442 |

The 166 ms is one window just over 1.2, under a steady flood. Drops are random, and 400 packets vary by 5%.

Earlier runs were worse, with a p99 of 36 to 181 ms. With one sender for each port, the large floods saturated it and swung by 30 to 50%, and each rise passed for 25 ms. With four, one flood of 80 still lost two thirds of its rate for 60 ms, and passed whole as it came back.
So a flood that keeps changing its size is held less well than the table says.
