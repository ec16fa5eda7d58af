# One pipeline in the switch

## The problem

The two switches took 4.3 of `kestrel`'s cores, where a model of the same work takes 1.3 to 1.5. Each had a thread for each lane, which turned every 0.25 and 0.5 ms, and sixteen senders that
shared small queues. A profile showed that bytes hardly matter: copying was 2% of the time. Sends were 62%, at about 10 µs each, and a quarter of that was waking the receiver. Sleeping and waking the switch's own threads was
another fifth.

All figures are from runs of 4 s on 16 cores of a machine that was shared, with builds and tests on its other 16. The load is `kestrel-200` at 300 entries a tick, which the window of that day could carry.
Cores are good to about a tenth. Each run has some 40 floods, so its p99 is its worst flag.

## What each change gained

| | switches' cores | all cores | trains a second | turns a second | flag p50, ms | flag p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2.35 | 12.0 | 144,000 | 8,700 | 17.6 | 18.7 |
| One pipeline, with a batch of 0.5 ms | 1.82 | 11.4 | 102,000 | 4,000 | 17.4 | 17.9 |
| The same with 0.8 ms | 1.56 | 10.9 | 89,000 | 2,600 | 17.5 | 19.5 |
| The same with 1 ms | 1.61 | 11.5 | 94,000 | 2,100 | 18.0 | 20.6 |

The first step was four changes at once, and they were not timed apart.

- **One thread, at a steady pace.** A batch used to be a sleep and then a poll, and is now one wait. The machine says when it ends, so the simulator has the same rule.
- **A rise has its own socket, and waits for no batch.** That pays for the signals' longer wait. It gathers for 0.1 ms, since the meters see a flood together and each separate copy would wake every replica.
- **Packed datagrams.** Frames share datagrams of the usual size too, and a train may be padded by an eighth of the batch. Before, a switch with few ports paid for a send with only 600 bytes of padding.
- **A sender for every 50 ports,** which are chosen by the phase of their ticks. A batch's echoes and receipts then wake one sender, where they woke all.

Later runs of the second row took 1.68, 1.96, 2.31 and 2.33. In the dear ones that we looked at, replicas asked for every repeat of a rise, which triples the rates that a switch sends. Runs from before the change do that too.
We take it that they had stalled as they started.

A second run at 0.8 ms took 1.59, with a flag p99 of 18.7. Signals at 0.5 ms with updates at 1 ms took 1.65 and 1.68. So a longer batch saves 0.1 to 0.3 core, and may cost a millisecond that the flags do not have.
The default stays at 0.5 ms.

## Which threads run in real time

[starved-switch](starved-switch.md) found a switch in real time worse, so we tried three ways. The load is `box-400` cut to 160 replicas, where sending takes most.

| | switches' cores | apply p99, ms | fresh share |
| --- | --- | --- | --- |
| Before | 2.69, 2.59, 2.89 | 9, 9, 48 | 0.997, 0.997, 0.950 |
| Two senders for each group of ports, with the exact lane's at nice -19 | 2.62, 2.62 | 439, 25 | 0.769, 0.969 |
| One in real time, and the sender to the witnesses at nice -19 | 2.46, 2.31 | 20, 12 | 0.987, 0.992 |
| **All in real time** | 2.27, 2.50 | 9, 13 | 0.995, 0.991 |

We expected the second row to be the safe one, and it is the simplest. But a fixed sender that loses its core holds up 50 ports, and with them the whole pipeline, where the old senders took over each other's queues.
A sender in real time looks for rises after each 0.1 ms of other work. A switch with few ports or few cores keeps its one sender out of real time, since it could starve a small host.

## What one thread must not lose

| Risk | Answer |
| --- | --- |
| Updates overflow the socket, and signals with them. | Signals have their own. A turn reads updates for 1 ms at most. |
| The pipeline used to wait for its senders. | It leaves the updates' socket unread instead. The simulator stalls the senders, and still expects every flag. |
| A stranger's datagrams would now reach a real-time thread. | They go to a fourth socket, which wakes nobody and is read 32 at a time. |
| Receipts and repeats waited 3 ms and a batch. | They wait for what is left of 2.5 ms. |

## Not done

- **Packing for replicas.** One loss would take all three receipts, or several copies of a rise. On loopback a padded train costs the same.
- **One train for a port's echo, receipts and Welcome.** A receipt follows its echo by a sync and a batch, so we expect few to meet within 2.5 ms. Rollups go through the other switch and to another socket.
- **The aim of 1.6 cores at 400 replicas.** A replica still gets about five sends in a tick: an echo, receipts, a rollup's train, rates and Welcomes. The model has two. That takes a change to the protocol, and none to the switch.
