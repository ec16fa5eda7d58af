# Why an echo is not an acknowledgment

The cheapest acknowledgment is the publisher's own update coming back stamped: one round trip, no disk, no third party.
It proves only that the switch spent a sequence number.

The history that breaks it has three steps. The switch stamps update 7 and queues 400 copies. The egress buffer drops
399, and the echo gets through. The publisher reports success and loses power. Update 7 is now acknowledged and exists
nowhere. Tail drop after stamping is ordinary behaviour for a switch, so this is not a remote case.

| option | survives | cost |
| --- | --- | --- |
| The echo | Nothing. | One round trip. |
| The echo and the publisher's own fsync | A crash, but not the loss of that disk. A dead publisher also holds everyone's totals hostage until it returns. | 400 disks on the fast path. |
| Acknowledgments from all subscribers | Everything but a power loss. | 16 million more datagrams a second, and one slow replica stalls all. |
| Receipts from two of three witnesses, after fsync | A power loss everywhere, and one witness's disk with the publisher's. | Three more processes, and a second round trip plus a sync. |

We chose the witnesses. The cost lands only on the acknowledgment: subscribers apply an update when it arrives, so the
flag never waits for a disk. The same receipts turned out to be the proof of freshness, which no other option offered.

The echo still has two jobs. It stops the resends, and it carries the stamp that the publisher is finally handed.
The simulator's mutation test removes the wait for receipts and shows an acknowledged update being lost.
