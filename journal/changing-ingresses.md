# Adding and retiring ingresses with no restart

## The problem

A node's id was its place in the cluster file, and every node read that file once. To add an ingress, all nodes had to
restart. To remove one, the operator could delete its table, which gave its id and its saved stream to the next replica, or
leave it, which showed a dead node and a silent publisher for ever and counted against `max_silent_share`.

## Options

| option | cost |
| --- | --- |
| A command that restarts the nodes one at a time | Each of 400 replicas stops counting and flagging while it restarts, and loses its alerts. Not built. |
| Spare places, reserved by `init` | Nodes accept datagrams by source address, which is not known in advance, so a live change is needed anyway. Existing clusters have no spares. Not built. |
| The list of replicas may grow at its end, and an entry may be marked as retired | Chosen. |

I expected the number of replicas to be built into receipts, vectors and the switch's tables. It was in two arrays of the
ledger. Everything else already grew with the streams that it met, because a restart makes a new stream too. So
`Node::set_replicas` only adds addresses to the socket and entries to the node's copy of the cluster.

A retired replica keeps its address in the file. Others therefore still accept its last counts, in whatever order the hosts reload.

Nobody agrees on the list. A node that has not reloaded refuses the newcomer's datagrams, which is a partition like any other.
It used to look like one too, and the advice was to check UDP. Now a datagram from an unknown address is checked for the
cluster's signature, and a signed one names its sender in `problems`. Each node also reports digests of its variables and
nodes. Those leave out addresses, so that a host behind a proxy is not reported as different.

## Figures

From `tests/cluster/measure_operations.py`, one run each, on loopback with three aggregators and no traffic.

| | 40 replicas | 400 |
| --- | --- | --- |
| `ingress add`, until every node has reloaded | 32 ms | 230 ms |
| The new replica's start | 84 ms | 85 ms |
| `ingress retire` | 29 ms | 255 ms |
| `status` | 27 ms | 54 ms |

## What is left

A running replica does not ask a newcomer for repairs, and may still ask a retired one, until it restarts. A change of
address, or a new switch, leaf or aggregator, still needs a rolling restart.
