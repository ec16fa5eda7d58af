# Repair storms

## The problem

Across machines, one late link began a storm that never ended ([fleet.md](fleet.md), run 4). Three tuning keys damped it.
To see it cheaply, `tests/sim/storm_test.cpp` puts 12 replicas and a leaf behind one queue with room for 1.5 times the stream.
Figures are in milliseconds of the stream. "Extra" is all that was sent to the host beyond the switch's frames.

| what happens | extra before | fresh again | extra after | fresh again |
| --- | --- | --- | --- | --- |
| 50 ms of updates are lost at the leaf | 25,574 to 40,960 | Not in 1 s | 37 | At once |
| Frames are held for 15, 30 and 80 ms, and none is lost | 82,275 | Not in 1 s | 0 | 0 to 204 ms |
| The link has 0.6 of the load for 300 ms | 27,770 to 41,452 | Not in 1 s | 59 to 355 | 313 to 803 ms |
| The leaf stalls five times | 98,143 | Not in 1 s | 633, all from the first | 211 ms, then at once |

The ranges are for queues of 5, 50 and 200 ms. A storm loses about as much as it sends, so it keeps within "three times the
bytes lost". The tests therefore bound repair by the length of the fault too.

With real processes in network namespaces, 20 replicas took 38 Mbit/s through `tc tbf` at 70, cut to 25 for half a second.
Before, they converged 22 s after the traffic ended. After, they had caught up within the run, and converged in 1 ms.

**Were the wrong totals only unconverged?** The old runs are gone, so we cannot look. But the simulator checks all along that
each node's totals are the sum of the updates in its vector, and the old code never failed that in a storm. With the link
widened it converged to exact totals, and so did the real processes above, once with the limit kept and once with it lifted.

## Five loops

We expected one loop, through vectors. Each fix showed the next.

1. **Hearsay.** A vector names updates that are still in the queue. It now counts only when a frame with a later stamp has come.
2. **A copy for each replica.** Neighbours now ask the head of a line, which fetches once.
3. **Timeouts that ignored the queue.** Repair now has a window, and a timeout that follows its own answers.
4. **Resends.** With the first three fixed, a 500 ms overload still lost 2,130 ms of the stream. The host's publishers missed their
   echoes and resent up to seven times their load, into everyone's stream, and each late echo earned two more resends. Now only
   an echo of the resend itself earns anything. That brought the loss to 474.
5. **Leaving the leaf.** A silent leaf was taken for dead, and each replica then took a whole stream from another host. Now it is
   asked first. A stalled leaf still looks dead, so a crowd learned to wait longer. A [stand-in](replaced/stand-in.md) has since replaced that.

## Other options

- **The leaf asks by sequence, and holds frames until the gap is filled.** Replicas would see no gap at all. But a leaf would keep
  frames, and it cannot repair what was never stamped. Not built; it is the next thing to try if catching up stays too dear.
- **Passing repairs on by unicast, with every neighbour a fetcher.** Built first. It passed in the simulator, where code takes no
  time, and used up the processors of real hosts (runs 18 and 19).
- **A fixed, long patience with leaves.** It would give up the 50 ms flag through a leaf's death everywhere. The learned one gives
  it up only for a crowd whose leaf has stalled lately. The price is one needless move at the first stall.

## Faults on the way

- Seed 211423 of a draft: one answer that the network had held set a witness's repair timeout to hundreds of milliseconds.
  Repairs are too rare to correct that, so the timeout is now at most three times the switch's.
- Under a full link a leaf missed the switch's answers by chance, said so, and its whole crowd left. A crowd then stayed for 1 s, until it had a stand-in.
- In run 25 the witnesses each lacked more than 32,768 updates, stopped repairing, and waited for each other's snapshots. Only
  the publishers had those updates. Meanwhile 400 replicas offered them every stream, 40 MB a second at each.
- A fetcher that was cut off held its neighbours up for 100 ms after every step of a stream. Now it does so once.
