# sFlow: stated times, one owner, and runs

This replaces the clock of [dating-inputs](dating-inputs.md), the sFlow rules of [moving-traffic](replaced/moving-traffic.md), and the twins of [counting-once](counting-once.md).
It ends bugs 74, 1042, 1372, 2301 and 2311, and the new bugs 3008 to 3010 and 3021 to 3024.

## Intervals

Bugs 74 and 1372 each come with a proof: a router that holds its samples and a flood that pulses send the same datagrams. `Reach`, `Batches` and `Arrears` guessed between them in 351 lines, and each guess
was some other bug. Now the operator states the hold, and a sample proves a rate only where its whole interval fits.

| question | chosen | set aside |
| --- | --- | --- |
| Where does an interval end? | At the arrival, which is always true. | At the uptime. An uptime in hundredths (3024) cannot be told from a growing queue, and read as 7.4 times the traffic. |
| Where does it begin? | One hold before the previous datagram with flow samples | One hold before its own. That is quicker at quiet routers, but an agent that sends when full or after a second could then never state 0. |
| The first thing heard is a backlog. | Nothing is dated until it lies clear of what was dated too late. | Dating a random share, as before, is right only on average. Widening later intervals needs 20 times the error, for as long. |
| The uptime runs fast. | Totals only, even with a stated hold | Going by arrivals. A long backlog that drains looks the same. |
| The uptime is coarse. | Its least step bounds its tick. | The steps' common divisor, which is 1 for a tick with jitter. It is used only for the report. |

`exporter_clock_test.cpp` plays steady traffic through each trap, and takes the highest rate that spans of 20 ms to 6 s prove. It must stay under 1.06 of the truth. That caught three wrong guesses of mine:

- I let one tick of a coarse uptime pay both for the rounding of a stamp and for the phase of the quickest datagram. With ticks of 10 ms, a first backlog proved 1.51. They are now two terms.
- With an unusable uptime I went by arrivals alone. A queue that grew for long enough to pass for a slow clock then proved 1.6 as it drained. The uptime's step now bounds the interval there too.
- Datagrams late in a whole second passed the test for overlap, and kept moving its end, so as little as 15% was dated ten seconds after a backlog. The overlap is now a state.

With default settings, a flood that pulses at a mean under the limit (1372) is still not flagged. It cannot be proven, and the sure rate says so. With a hold of 0 every pulse is proven.

## Owners

Twins counted first and settled later, and a holder that is cut off cannot be told from a dead one (1042). Now the register decides first, and only the owner or an operator moves an exporter.

| question | chosen | set aside, on paper |
| --- | --- | --- |
| What is one exporter? | An agent address, with the source addresses whose uptimes began together | The agent alone drops routers from one template (88). The pair alone doubles a router that has another source address for each collector. Prints need every owner of that agent alive. |
| How many cells? | 64, by agent | One for each exporter lets a forger fill the register, whose names are never freed. A single one has 400 replicas contend at the first start. |
| Who claims? | Every replica. All wait for the answer if another takes sFlow. | Only those that wait. Then a second collector that is added while the first runs on its old file would find no owner. |
| What of counts that waited? | They count if the record was new or already this replica's, or if they are all newer than the last uptime that the old owner heard. | Counting them whenever the claim succeeds doubles what an owner counted before it released. |
| When is the folder trusted? | After the witnesses have had 0.5 s, or 5 s for a shared exporter. A pause of a second counts as a start. | At once, which doubles the first moments after every forced move. |

The price: a dead owner's exporter is not counted until an operator acts, and a router can no longer split its ports among replicas (1039). Both are reported.
Two routers with one agent address behind one source address, that send to different replicas pass for one router. That is reported unless their ports and uptimes are the same too.

## Runs

Three bugs came from knowing a sender by its addresses. Now a datagram belongs to the run whose numbers and uptime it continues, and each run has its own clock and ports.

| bug | what happened | now |
| --- | --- | --- |
| 3008 | After a restart, identical samples passed for duplicates, and 55% counted. | A copy must have nearly the same uptime, and none crosses a restart. |
| 3021 | A new source address left a silent exporter behind. | The exporter moves with its run. If the old socket speaks again, the move is undone. |
| 3023 | Two probes were one sender, whose clock jumped. | They are two runs, and the silence of one is reported. |

I first drew a flat list of runs, each with its own health. A quiet router then lost what was known of its pace at each restart, and stray runs read as silent for a day. So health stays with the exporter.

## The rest

- **3009.** Linux writes 0x3FFFFFFF for the port that it cannot see. That, and every other value that names no single port, now means unknown. Such a router counts once, and is reported as `sflow_both_ways` like any that gives no inputs.
- **3010.** A merged packet over 9,216 bytes is certain. One of two to six segments looks like a jumbo frame, so the operator states `exporter_mtu`. It is 1,500 by default, since with no default such a flood passed under `full`.
- **3022.** The pool was compared in units of the last sample's rate, which understates chance 6 times for rates of 200 and 8,000. It now uses the port's largest. A sampler that has not been heard yet can still cause a report, which its first sample withdraws.

## What a tester found

| trigger | before | now |
| --- | --- | --- |
| Eight inputs each list another source address of the same 40 routers. | No gate waited. First claims counted 1,166 samples for 720, and a restart with no witnesses 9,920 for 1,240. | Every gate waits if another replica takes sFlow. Both are exact. |
| An agent restarts to add a second collector, which it reaches from another address. | The owner listed the new start after 5 s. By then the other replica had made a second record, and both counted for good, in silence. | A new start makes the owner's gate wait, so the register orders the two. If the other came first, the owner joins that record. Only a record that was made for this start is joined, so routers that lose power together stay apart. |
| A router with no usable uptime has two source addresses. | It counted twice. | It is one router until `--separate`, and that is reported. |
| An agent restarts to point at another replica. | Its new uptime was below the highest that the owner had heard, so each move lost about 3.3 s. | A run that the owner never listed counts whole. |
| pmacct 1.7's `sfprobe`, on loopback | `blind` with `sflow_late`, and once ten times the limit took 3.2 s. It reads its whole seconds only after each batch, so a datagram just before the quickest does not bound the phase. | The phase is always in doubt by a whole tick, which lengthens a busy exporter's intervals by one. A repeated uptime may be a hold old. Bounding the phase by the pause before a burst still left 3 s undated in two of eight traces, since its timer sends without reading the clock. |

Allowing for that stale uptime at first broke the recovery from a path that grows by 2 s: the repeats of a late second passed for punctual, so no spell lasted. A repeat of a late uptime is now late.

A history check then flagged 0.9 of the limit at 1.01 to 1.15, as a backlog of 1.2 s ended at six exporters. The allowance for a slow uptime moved each boot later by about 12 ms while only delayed datagrams came,
so intervals began after their traffic had passed, and those of different exporters were laid on each other. Intervals now rest on a boot that moves only while datagrams are punctual, and is at most 39 ms behind.

## The cut at a handover

The old owner shut its gate, and the new one opened at its next poll. That lost up to 0.25 s of samples at each move or clean stop, and 3 s when a router stopped sending to its owner alone.
A new owner with a slower path also counted again what was still on its way.

| option | verdict |
| --- | --- |
| Call the gap an assumption. | That was the first draft. It holds only for a router that sends different datagrams to each collector. |
| Cut by uptime or by number. | It doubles samples wherever a router packs them differently for each collector. |
| Announce a cut in the future, so that the new owner dates all its samples. | On paper only. A clean stop must wait for it, and a slow heir still loses counts. |
| Name the last datagram of each run, with a hash of its bytes. | Chosen. The heir keeps its last 10 s of datagrams, up to 16,384. Only if it has the very same one does it count those that follow. It skips any that come later from before the cut. |

The owner reads its cut after it has shut the gate, and forgets it on seeing another owner, so no cut is from an earlier tenure.
In `ownership_test.cpp`, 20 moves between replicas whose paths differ by a second count every sample once. Three moves and a clean stop of real processes now give the exact total, and did not before.

Where the datagrams differ, nothing shows which of one replica's samples the other has, so the gap stays as an assumption in the promises.

### Late datagrams and restarts

That first cut went by sub-agent, and told a late datagram from a restart by an uptime at most 3 s behind. A reading found that one with no uptime, a later one, or any from over 64 sub-agents counted twice.
A restart within 10 s left two marks for one sub-agent, and so lost the gap. A datagram that the cut had overtaken was dropped by both replicas.

| option | verdict |
| --- | --- |
| The heir keeps a number for each sub-agent. | Not built. A router that restarts would go uncounted until its numbers passed the cut. |
| The cut lists its holes. | Not built. A hole may be a datagram that an earlier owner counted, or that came from another address. |
| The cut divides a run's numbers between the two owners, and a mark belongs to the heir's run that gets the same datagram. | Chosen. The old owner counts its own stragglers, and a restart is simply another run. A mark that has not been met bars whatever may precede it, and that is reported. |

The hope for less code was wrong: the trail grew by half, nearly all for marks that are not met. Writing it showed one more double count, by a slow heir that gave the exporter back before it had reached the cut. It now passes that mark on.
The tests are `Handover.*` in `ownership_test.cpp`.

### What the assumptions allow

A second reading left five cases. These happened in scripted tests, with the same datagrams on paths within 3 s of each other.

| case | before | rule |
| --- | --- | --- |
| An overtaken datagram reaches the old owner 59 s after the cut, or 9 s with no uptime, and the heir 3 s later. | It counted twice, since the heir stopped barring no later than the owner stopped counting. | The owner counts such datagrams for 7 s, which is the heir's shortest bar less 3 s. One that is 7 to 60 s late used to count, and is now lost and reported. |
| The heir lags, and has heard nothing yet, or restarts as it takes over. | Its whole lag counted twice: 2.4 s in the test. Only a gate that had been shut read the cut. | Every gate reads it when it first opens. The owner clears it from the record after 10 s, or each later restart would meet a stale one. |
| The heir's first datagram is 4 s late at both, and the owner then releases for silence. | The run passed for a restart that no owner had heard, and 2 s counted twice. | Counts that include the cut's own datagram are never all new. |
| An overtaken datagram comes after its owner has stopped. | It was lost in silence. | The heir reports whatever it leaves out after the cut's own datagrams. It cannot know whether the owner runs, so the report may be needless. |
| The owner restarts, hears nothing, and is moved or stopped at once. Random faults with a lag of 2.9 s found this, in 1 seed of 30. | Its cut was empty, and 1.2 s counted twice. | Such an owner releases nothing for 3 s. Then 600 runs doubled nothing. |

The fifth case of the reading needs different datagrams with no uptime, so it stays an assumption. Barring everything for 10 s would end it, but would lose that much whenever the cut's datagram is lost.
A datagram that is overtaken only on the way to a stopped owner is lost with no report, since the heir sees nothing amiss. With no uptime, one of a run's first 256 that is overtaken by over 256 others looks like a restart, and can count twice.

### The cut lists what is counted

Release 0.7.0 shipped with those cases open. They had one cause: the cut divided the numbers, so two replicas went on counting after it, and neither knew what the other had done.

| option | verdict |
| --- | --- |
| Longer times for the old owner's stragglers | On paper. It cannot help once that owner has stopped. |
| The hash of every recent datagram | On paper. It needs no runs, but 16,384 datagrams take 87 KB even at 32 bits, of a cell's 256 KiB. |
| The holes below each mark | On paper. Nothing then describes the numbers before the first that an owner heard. |
| Spans for each sub-agent, and no runs | On paper. Two probes, or a restart with no uptime, use the same numbers. |
| The spans of numbers that any owner has counted, and the time from which that list is complete | Chosen. The old owner counts nothing after its cut, and the heir counts whatever the cut lacks. |

Each datagram at the heir is now counted, uncounted or in doubt. One in doubt is kept, and judged again when the heir meets the run. A run's first 256 numbers are listed with a hash, which tells a straggler from a restart.
The list covers 20 s, and is called complete for the last 10 s. An earlier owner got each datagram within 3 s of the heir, so one that comes later and is not listed was never counted, however old its number is.
I had hoped again for less code, and was again wrong. The old owner's counting and the guess at a restart are gone, but the sets of numbers cost more lines than those did.

`IsExactWhenEveryDatagramIsLateAtRandom` sends 6,000 datagrams to three replicas, each up to 3 s late by itself and one in 20 up to a minute late at all three. It orders a move about every 3 s.
The old code lost 869 of them, or 393 with no uptime. That test, and random faults with a lag of 2.9 s in half of the seeds, found what my first drafts got wrong:

| mistake | effect | rule |
| --- | --- | --- |
| A replica's cut listed what it held in doubt, and it then forgot those counts. | 124 of 6,000 were lost. | They are left out of its list. |
| Only the mark's own datagram showed the run. | If that was late, doubt passed from owner to owner, and 3 seeds of 199 lost up to 13. If it was lost, 3 s were, in 0.7.0 too. | The cut has one more hash for each of the last 8 s. |
| A lagging owner dropped its own list, since it could have counted nothing. | It had counted a straggler of over a minute, which doubled in 2 seeds of 199. | The lists are joined. |
| A restarted owner passed on the cut that its last run had inherited. | Up to 5 s doubled, in 10 seeds of 199. | Such marks are dropped. |

After those, 299 seeds of each test passed. Reading found two more cases that 0.7.0 had too. A restarted owner that heard only a straggler made it the cut, and 0.95 s doubled. An heir that was moved before it knew of its
own claim lost 0.75 s. A gate now opens once more as it is released. A clean stop just after a restart used to keep the exporter, and now goes on counting until the owner has run for 6 s.

#### What has no fix

**Samples from around an owner's death.** Take a datagram that reaches the heir less than 3 s after the owner died. In one history it reached the owner just before its death, and is in the totals. In the other it came just after.
Counts carry no numbers, so the register, the folder and the heir are the same in both, and any rule doubles in the first or loses in the second. Saving each number atomically with its counts would end that, but would not end
the loss at a dead ingress. The heir leaves out what came until 3 s after the restart, since it does not know the time of the death.

**A list of bounded size.** Of n datagrams, any subset may have reached the owner, so an exact cut can need n bits, and an heir must keep each datagram's counts until it has the cut. Both have limits, since a sender chooses n.
Only their being finite is forced, and the values in the manual are a choice. Past them the heir leaves samples out.

## A paused owner that counted its backlog

Once under the thread sanitizer, a router's 11,489 samples were counted as 14,503. Its owner had been paused, the exporter forced to another replica, and the owner resumed.
A resumed owner sets its backlog aside, and gives the witnesses half a second before it goes by its own list. Two things could use that time up before any witness was asked:

- If the pause began within a pull, the wait was dated by a datagram's time of arrival, which lay in the pause.
- The thread that asks needs the inputs' lock, and the pull of the backlog holds it.

With each `recvmsg` delayed by 0.9 ms, the test failed 4 times of 4. Dating the wait by the clock left that at 4 of 4. With the time counted from when the lock is first free, it passed 8 of 8.
The suite has the test without the delay, so it seldom meets this case.
