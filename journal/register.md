# A register at the witnesses

## The problem

Keys, orders and the owners of exporters each imitated agreement, with sums, backups and settlements after the fact. Bugs 1445, 1354, 3031, 1506 and 1042 showed that none of the three can be made exact.
The witnesses are the only nodes with lasting state, but their disks may come back old or empty, which Paxos and Raft forbid.

## Options

| option | verdict |
| --- | --- |
| Raft among the witnesses | Not built. It needs a leader and timers in an idle cluster, and assumes that disks never go back. |
| CASPaxos with promises on disk, merged at recovery | Not built. It takes two syncs for a change, a mere question about a name takes room for good, and it still needs the lives in each answer. |
| CASPaxos with the witnesses' lives at the head of each ballot | Chosen. A restart outranks every ballot under way, so promises stay in memory, in 1,024 shared places. One sync. |

Values are named by length and checksum, and the receiver pulls them with the snapshots' `PagePull`, so there is no new congestion control. That costs a change one round trip more than sending the value along would.
The caller's own thread runs the proposer's timers, so an idle node pays one comparison for each datagram.

## Measured

| | |
| --- | --- |
| Model, 2 callers and 3 restarts | 7.1 million states, no failure |
| Model, 3 callers and 2 restarts (not in CI) | 20.6 million states, no failure |
| Model, each of 8 rules switched off | Fails |
| Simulator, 1,500 seeds with every kind of fault | No failure. Four mutants fail their scripts, and the seeds alone find two of them. |
| 40 simulated callers that race for one cell | All have changed it after 151 ms. |
| 4 MiB over a simulated round trip of 500 ms with 2% loss | 7.7 s to write, and 6.6 s to read |

## Wrong guesses

- The first design let a recovering witness's copy count as its vote. On paper: A alone accepts X, B alone accepts a higher Y, B's disk is hidden, B copies X, a read sees X twice, and B's old disk returns with Y.
  Ignoring one's own disk does not help, because after a power loss it may be the only one left. So a copy is marked, and the next reader that needs it writes it again. The seeds do not find this, and only the model and a script do.
- After a lost race a call reads first, and the first version then reported a conflict even if the version was still the expected one. Real threads did not show it, since `update` simply tried again. The seeds did at once.
- A witness served only values that someone had read in the last three seconds, so recovery from an empty disk could wait for ever. The test on real disks passed because it was quicker than that. Two of the first 150 seeds showed it.

## Not covered

With two disks lost at once, the totals can come back from replicas, but the cells come only from the third disk. It lacks a change only if that witness missed it.
