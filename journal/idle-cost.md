# The idle cost

## The problem

Eight idle replicas and their cluster should take 0.15 core, and write 1 GB a day at each witness. `bench/idle.py` measures both. It found 0.8 to 1.0 core and 32 GB a day.
Each heartbeat was an update, and so a write of 4 KiB at each witness, and each replica stored its mark every second. Two thirds of the processor time was the kernel's, for 15,000 to 24,000 wake-ups a second.

## Heartbeats that need no write

| option | outcome |
| --- | --- |
| Witnesses acknowledge empty updates without writing them. | Not built. After a power cut, replicas would hold vectors that no disk covers, which is what a loss looks like. |
| Witnesses sync heartbeats once a second. | Not built. Every timer that watches saving would need an exception. |
| A new kind of frame | Not built. It would need its own rules for dating, holes and topics. |
| The last heartbeat is sent again, with a new time. | **Chosen.** It is still the same empty update, so a node that lacks it, or one before it, finds that out as ever. |

Much had come to rely on heartbeats being saved. So repeats are allowed only while nothing is wrong, one for each answer, and every fault is handled by numbered heartbeats as before. Three
things still needed a substitute:

- Only a write finds a stalled disk, so a witness that hears repeats makes one a second.
- The Prometheus rule for stopped saving watches `updates_saved` and `disk_syncs`. The first version would have paged for every idle cluster. An answered repeat now counts as saved.
- The simulator's checkers demanded an acknowledgment for every running replica, and dated its silence from its last update. They now take an answered repeat and a sent one for those.

## Fewer wake-ups

At rest the witnesses send their vectors a third as often. At first that took the age of a simulated answer from at most 13 ms to 20 when a witness died, because τ was the last stamp seen, and stamps had
become rare. With τ carried forward on the witness's own clock, it is again at most 13 ms. Without a fault it is 6 to 8 ms, against 3 to 6. Slowing the Progress that no replica reads made answers from sums reach
20 ms when a switch died, so that was undone.

RESULTS
