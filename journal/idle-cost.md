# The idle cost

This design is a draft, and no part of the release. Its commits run from 321c66b3 to c4701417, of which 1d06af23 and d0bb5901 are already applied.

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

## Results

Runs of 4 to 12 s on a virtual machine whose cores were all busy with other work, so a wake-up found cold caches and cost 40 to 70 µs. The counts are surer than the cores.

| aggregators | | cores | wake-ups a second | GB a day at a witness | at a replica |
| --- | --- | --- | --- | --- | --- |
| None | With digests, before the rest | 1.03 | 22,500 | 32 | 0.4 |
| | At rest | 0.58 to 0.65 | 13,200 to 14,200 | 0.35 to 0.44 | 0.03 |
| Three | With digests, before the rest | 0.96 | 14,300 | 33 | 0.35 |
| | At rest | 0.52 | 8,100 | 0.62 | |
| | And the thread for sums sleeps through later proofs | 0.49 | 7,300 | 0.35 | 0.04 |

One run without aggregators never came to rest, when any request for repair or any lagging stream still cost 2 s of calm. A request now costs 300 ms, and the later runs all rested.

**The target for writes is met, and the one for cores is missed by three to four times.** A proof of 20 ms has to be renewed several times in 20 ms, and each Progress wakes the switch and all eleven subscribers.
These are untried: leaving Progress in a replica's socket until its next tick or read, sending both lanes' Hellos and heartbeats in one train, and having the switch's pipeline send small batches itself.

## The state of the draft

It was last built just after a replica's tick got its one owner. The figures above are from before that.

| check | result |
| --- | --- |
| `RestRules`, 36 cases | Passed on the build before the last. On the last, its three mutants were linked by hand, and each broke its promise. |
| The other scripted tests | The run was stopped after 641 had passed, with those of clocks left out. `Backlogs.NothingIsHeldBackForANodeThatDiesOrStalls` failed, also with the rest turned off. `Leaves/MidFlood.TheLeafThatTookOverDiesToo/24` failed, and is not traced. |
| The other mutants | Their edits apply. None was run. |
| Fresh seeds | 270 passed on the last build, and two more batches timed out on a full machine. Few seeds are idle for 2 s, so 450 were run earlier with a calm of 60 ms that counts did not end. One failed, and did so without the rest too. |
| Seed 7900258 of an earlier build | It failed P7 with a skipped sequence number, at 395 ms and so before any rest. It is not traced. |
| Real processes | The cluster tests of secrecy, founding and late mounts passed. The other cluster tests, the unit tests, the model, the history checker, the sanitizers, the linters and `kestrel` were not run. |

The changelog must say that observers get no heartbeats from a cluster at rest.
