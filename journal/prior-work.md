# What is taken from prior work

The problem: 400 writers, 400 readers, 40 million entries a second at each reader, and a flag within 50 ms. A broker or
a consensus group in the path would cost the whole budget. We worked from the project's background notes on these
systems and did not open their papers or code ourselves, so what follows is second-hand.

| source | what we took | what we left, and why |
| --- | --- | --- |
| STARE | Named variables, and a subscription that lives in a switch register. | It has no stamp, acknowledgment or recovery, and its port bitmaps cannot name 400 subscribers. Our register holds a group number instead. |
| NOPaxos | A sequencer's (session, counter) stamp, so that a receiver sees a loss with the next frame. | Agreement on gaps, and view changes of 100 ms and more. Sums commute, so a gap needs a repair and no decision. |
| Eris | One counter for each group, so that a partial subscriber can tell a loss from traffic that is not its own. | Transactions. |
| Hydra | Several sequencers at once, so that failover is a sender's private choice. | Merging their orders. We need none across publishers. |
| 1Pipe | A warning: a barrier over all senders stalls on the slowest. | The barrier. Freshness rests on two of three witnesses, and names silent publishers instead of waiting for them. |
| SwitchML | The size of a sum that a pipeline can do in one pass. | Summing in the switch. See [alternative-designs.md](alternative-designs.md). |
| PGM, Aeron | Repair by range, and a heartbeat that exposes a lost tail (here, the receipt). | Timers of 10 ms and more, and suppression of requests in the network. Requests go to random peers, so there is no one node to protect. |

The stamp ended up mattering less than in any of them. An update's identity comes from its publisher, so the switch may
forget, repeat or restart freely. The stamp buys only speed of repair, which [repair.md](repair.md) measures.
