# What the fast lane's fabric costs, and what was cut

## The problem

Three aggregators sent each rise through two switches, and repeated it ten times: 66 frames for each replica. At 13 floods a second
that was 7.7 frames a tick. When the tick moved to the fast thread, the repeats woke that thread too.

## What each change gained

The load is `quiet-400` cut to 80 replicas, on 32 cores that other work kept full. So the counts are sound, and the cores are rough. The
first two changes were run together, three times against two runs of the commit before, and are told apart by thread. The new meter came in between too.

| | before | after | from |
| --- | --- | --- | --- |
| Datagrams at a replica in a tick, other than rollups | 13.2 to 13.4 | 6.8 to 7.0 | Few copies |
| Wake-ups of its fast thread in a tick, the tick's own included | 7.1 | 1.4 in one run, and 2.4 in another | Few copies, and the socket that waits |
| Wake-ups of a switch's five fast senders, a second | 3,600 | under 200 | Small batches sent inline, and few copies |
| Wake-ups of its five other senders | 1,900 | 550 | Small batches sent inline |
| Cores of both switches | 2.0 | 1.4 | Both |

The 2.4 was probably of replicas that took their own late Hellos for a loss, which has since been mended. The aim was 0.15 wake-ups for rises. A trace shows about two for each flood, or 0.3 a tick.

## Few copies

| Option | Verdict |
| --- | --- |
| The switch drops a rise that it has already passed, by a digest in the header | Two copies in place of six, but the switch would be more than a pipeline. |
| One aggregator wakes the replicas, and the others' copies wait for the tick | A slow or dead one would add up to 10 ms, and the flag time has 3 ms to spare. |
| Fewer repeats for everybody | `heavy-loss` loses 15% in runs of eight datagrams. With three copies on each of two links, 1.3% of replicas would miss them all (model). |
| **Frequent repeats only for replicas that lose frames** | Built. |

A replica that has missed a Welcome asks for the repeats for the next 10 s. Any other gets nine frames for a flood. Four come at once and wake it, and any two
aggregators cover both of its switches. Two are spare copies, and three are the last repeat, 30 ms later. One of those wakes it, since a
copy that waited for the tick would be too late after a silence of 25 ms. `heavy-loss` missed nothing, with a p99 of 29.9 ms and a worst of 39.7 (one run).

The price is paid when loss begins. Until a Welcome is missed, a replica that loses all six early copies is 30 ms late. With two aggregators and a switch dead at once,
a flag can be 11 ms late for 200 ms.

Lists, spare copies and Welcomes go to a socket that the fast thread reads at its tick. A Welcome has the kernel's time of arrival.
A train goes whole to the socket of its first frame, so the switch never puts two kinds in one.

Aggregators send through every other switch, so a replica needs only its own pair, and greets the rest only when one of those is overdue. Behind leaves it takes rates from the
switches alone while they answer.

## Trunks

They are on by default, and carry signals and rates too. Sizing them from the switch's route alone would have been unsafe: a host with a smaller MTU on the same
segment drops a large datagram and tells nobody. So each Hello states its sender's size, as TCP does. Trunks used to leave one to a
send, which on loopback would have been seven sends for each train, so they now leave in trains too. Their gain across machines has not been measured.

## Strangers

The kernel's steering program now compares the sender with a node's peers in the fast lane, one step for each. A keyed word in the frame would have taken one step in all,
but a recorded frame would carry it. A forger who knows a peer's address and port still reaches the thread.

## Left alone

- **Fewer sockets on a port.** Looking up the socket was 34 of the switches' 1,180 millicores. The sockets that only send are what
  reports a device's drops, and a replica now has one more for what can wait.
- **A longer rest at the switch.** Its fast thread wakes 2,700 times a second, and so does each meter. A rest of 0.5 ms should save 0.4 core (est.), but rises wait for it too.
