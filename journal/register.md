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

## Two lost disks

At first the cells then came only from the third disk, while the totals came back from replicas. An outside check reproduced it: stop witness 2, add a prefix, save 9 bytes for it, and empty the other two folders.
The witnesses recovered, and the next prefix that was added had a fresh total of 9. A witness that missed a change while it ran also never got it.

| option | verdict |
| --- | --- |
| Always wait after two lost disks | Not built. It would end the recovery that needs no operator. |
| A mark lists the version of each cell | Not built. There may be 8,192 cells, and a mark must fit a datagram. |
| A mark has the sum of all versions | Not built. An unfinished change can hide a lost one, and its undoing looks like a loss. |
| A mark has each witness's count of votes, and witnesses copy from each other all the time | Chosen. It takes 24 bytes. |

A vote that only wrote a state again counts too, and the first version waited for those. A replica now raises its mark only for a version that is new to its run. The counts are compared only during a recovery. A mark that comes later shows old folders by its saved update, which moves with every heartbeat.
With `COUNTS` the model has the counts and the copying between restarts. It finds no failure in 4.7 million states with one restart, and fails if counts travel without cells, or if a new life's count begins before its recovery.

After `accept-loss` the key still has its total. So in a history that began with that or with a restore, a new prefix records the total of its key as its origin.
A `reshard` in between begins a founded history, which does not look, so it leaves such totals behind.

## Taking changes back

The counts made the history checker's `two_disks_lost` fail (seed 8153). With the third witness down, an order or a script's record was on the two lost disks alone, so the witnesses waited for a restore, though the actors ran and held it.

| option | verdict |
| --- | --- |
| Each user of the register writes its cells again | Not built. The witnesses would have to answer first, and so go back, and each user would need its own merge. |
| A change needs all three disks | Not built. One dead witness would stop all orders. |
| A replica keeps the chosen proposals that it was told, and a witness copies them with the code that copies from a witness | Chosen. A chosen proposal is safe to copy at any time. It costs a replica one more copy of the cells that it reads. |

A replica's counts do not pass to the witness, since it has only some cells. The witness instead lowers what it demands for that replica to the counts of its earlier runs. So a replica that has restarted since a lost change still makes them wait, even if it has read the cell again and gives it back: nothing says which cells its mark stood for.
With `TWO_LOST` the model finds no failure in 0.9 million states, or in 17 million with one more restart, and fails without the taking back. Its first version let a third disk go while one of the two had not recovered, which the program treats as two lost disks again.
It assumes that no answer of a lost disk is still under way. At first the program voided a replica's calls only when it was asked for its cells, which it is only if its mark is not reached.
So a replica could show a mark that the witnesses reached, and then finish a change from delayed answers, whose version was given out a second time. The question for the mark now voids them, once for each run of a witness.
A call that begins after that cannot have that witness's old disk among its two. Comparing lives would not do, since a witness asks before it has chosen one. The test is `LateAnswersOfLostDisksFinishNoCall`.
