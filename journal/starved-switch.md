# A switch that is short of processor time

## The problem

`box-400` passed as root and collapsed at ordinary priority: every flood missed, and updates applied 4 s late. It did the
same on 28 cores with the switch at nice -9. The counters showed 8.2 million datagrams dropped at egress in 4 s.

A sending thread that waited 5 ms for a core lost a batch for its 50 ports, as the hardware rule says it should. Each of
them, witnesses included, then fetched about 100 updates by unicast. That costs far more than the multicast did, so the
switch waited longer still.

## The options

`box-400` for 4 s on 28 cores, with the switch at nice -9:

| | floods missed | apply p99 | dropped at egress |
| --- | --- | --- | --- |
| Tail drop after 5 ms, with 64 small lanes shared by the threads | 38 of 38, twice | 4.9 and 10.3 s | 8.2 million in the second |
| The same, and take no new batch until the last has left | 0 | 85 ms | 0 |

Real-time priority for the switch was tried too, and was worse than nice -18 in both of two pairs (apply p99 12 and 53 ms,
against 6.3 and 6.7).

The 5 ms rule is there so that a slow port cannot hold up the others. Our sends never block, so a lane is slow only when
the switch itself is, which hardware never is. Slowing the whole pipeline is the closer model. Frames wait in the socket, and
one that is lost there costs a single resend. The tail drop still applies to a thread that is stuck for 200 ms.

Small lanes alone gained nothing at ordinary load, and cost about 0.1 ms of the median. They stay
because a thread that loses its core now holds up a batch by six ports' work, not fifty.

## What it does not cure

With every node at one priority and the machine overloaded, the switch got 1.5 cores and the run still collapsed, now
through resends: 171,000 for 53,000 updates. So the benchmark lowers its replicas' priority when it may not raise the
switch's, and the systemd units allow raising it. A switch should not share its cores with hundreds of equals.

## Two more ways in

- A replica that stalled for two ticks overflowed the benchmark's small adder into fresh pages. One turn took 570 page
  faults and 29 ms, which made the next stall. The adder now holds sixteen ticks.
- With 1,000 replicas, most of them only publishing, the receiving thread sent 100,000 echoes a second by itself. Passing
  them to the sending threads took the flag p99 from 37.7 to 24.0 ms, and the fresh share from 0.945 to 0.9997.
