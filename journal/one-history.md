# One history, served by the witnesses

## The problem

Each update went to three witnesses and three aggregators, and was merged nine times: once at each witness, and twice at each aggregator, whose first thread kept all that it had applied and whose second kept what was saved.
With `kestrel` all carried, witnesses and sums took 5.2 of 24.6 cores. A model in which only three nodes merge took 1.1 to 1.3.

There were also two histories. Witnesses, and replicas that take updates, added an update when it arrived. Sums held only what two disks had. So while saving was stopped the two kinds of replica disagreed, and a replica that takes sums
had to fetch a *tail* of unsaved updates, keep it apart from its totals, offer it to others and track when it became saved. Bugs 403, 1233, 1277, 1355 and 2502 all lie on that seam.

## The rule

**Every node adds an update to its totals only once it knows that two disks hold it.** A stream so has two positions. `through` is how far it is *applied*: in order, kept whole, logged and served to others. `summed` is how far it is in the totals.

A node learns that an update is saved from any of these, and all end in `Ledger::save`:

| word | who hears it | when it matters |
| --- | --- | --- |
| The vectors of two disks, by lives that count | Witnesses from each other every 2.5 ms, and takers of updates in Progress | Always. It also gives the proof of freshness. |
| A later update's count of unsaved ones, or its predecessor | Every ledger | A tick later, and when a log is read back. |
| Its own acknowledgment | The publisher | A caller that has its acknowledgment finds its counts in its own totals. |
| Another node's `summed`, in a vector or a Summed message | Anyone | When the witnesses that knew are dead or out of reach. |

## What each role becomes

**A witness** keeps its first thread, which verifies, logs, repairs and acknowledges, and merges nothing. Saved updates go to its second thread, which is the aggregator's former second thread: it merges once, answers reads, makes rollups, and codes images.
In a cluster with no aggregators nobody can take sums, so there the witness has no second thread, and its ledger keeps the totals as a replica's does.

**An aggregator** only meters. It belongs to no shard, and three serve them all. Of the exact lane it keeps a machine of 30 lines, which learns each shard's history so that it can read the prefix changes in the register.
That also ends the relay of other shards' registers through HTTP.

**A replica that takes updates** runs the same `Proof` as a witness. Progress now carries the vector of a witness's disk, and not of its memory, so one message tells it what is saved and proves its totals current.

**A replica that takes sums** asks witnesses where it asked aggregators. It has no tail.

## Checkpoints, snapshots and recovery

| part | what it becomes |
| --- | --- |
| The log | Unchanged. It has every applied update, saved or not. |
| An image, which is a checkpoint or a snapshot | Its format is unchanged: rows, the bodies that are not released, and blocks that add up to all that is applied. The maker writes its totals, and copies the blocks of the unsummed bodies behind them. The taker subtracts the bodies again, and sums them when it learns that they are saved. |
| Trimming | Unchanged. Saved-only totals do not make it needless: one witness may have summed what it shared with the third, and the other something else, so each must still keep bodies until it covers another's whole disk. A body also stays until it is summed. |
| Recovery | Unchanged, since it works on `through`. A restarted witness begins with the totals of what its folder had released, and serves nothing until it has recovered and has a proof from this run. |
| Marks | Unchanged. |
| `backup` | From a witness it takes the saved part of an image. With no two witnesses it takes a replica's totals, of either kind, and says how old they are, as before. An aggregator is no source. |
| One lost disk | Unchanged. |
| Two lost disks | Aggregators were the spare copies. Now a replica that takes all sums says that it holds totals, and serves its vector and a snapshot, and each publisher keeps what it saved since. [See below](#two-lost-disks). |
| Shards | Each shard's witnesses serve that shard. Nothing else changes. |

The second thread codes an image without touching the cuts that rollups are made from. It switches layers as a cut does, reads the frozen layer, and puts its counts back into the live one.
The first thread waits with an image while a rollup is being swept, so that reads are not held up behind both.

**The upgrade.** This design changes no folder. It changes the wire, so all nodes restart together. A cluster file with three aggregators for each shard still works, with all of them metering, and all but three can be removed.
`--aggregators` and a scenario's `aggregators` now count the whole cluster. `Aggregator::watch`, `caught_up`, `freshness` and `observe(Observer&)` are gone, and so are the fields of freshness in an aggregator's answers. A witness that serves sums needs the memory that an aggregator's second thread had.

## The rules that look optional

| rule | how it is kept | what fails without it |
| --- | --- | --- |
| One witness speaks for two disks, so lives count (P1, P6). | A vector counts only from a witness's latest known life, and hearing of a later life forgets what the earlier one said. | `NO_NAMED_LIVES_IN_SUM` in the model, and the mutant `replaced_disk_counts`. |
| A snapshot brings no unsaved counts into the totals. | The taker subtracts the bodies. | `NO_BODIES_KEPT_OUT`, and `unsaved_in_snapshot`. |
| P2 holds when a reader changes witness. | As before, by a proof that is later than the last answer. The last witness can prove nothing, so a reply now names its vector, by a digest and one byte for each publisher, and the next source shows that it holds that. A witness counts its own disk only once it has told the others, so a survivor knows what the dead knew. | `NO_NAMED_VECTOR`, `any_vector_is_held` and `any_witness_answers`. |
| P4 holds across a dead speaker. | Each witness dates its proof on its own clock, and the reader places it by its own query. | `age_from_arrival` and `one_disk_proves`. |
| What is saved spreads with no switch. | Witnesses exchange vectors directly, and replicas poll them for rollups. | `Sums.ReachEveryReplicaWithEverySwitchDown`. |
| It spreads with one witness. | A publisher whose saving has stopped tells the witnesses its last acknowledgment. The survivor answers with all that it knows to be saved, and the replica corrects that where its own totals go further. | `publisher_keeps_quiet`, and the two mutants `takers_of_..._keep_quiet`. |
| It spreads with no witness. | Replicas compare vectors. One that takes sums takes the snapshot of any peer that covers it. One that takes updates takes that of a taker of sums, if no repair brings an update. | `NO_IMAGE_CHECK`, `no_peers_totals` and `no_last_holder`. |
| Serving has its own budget. | The first thread only copies queries. The second serves in bounded turns, and serves nobody while 8 MiB of updates wait. At 32 MiB the first stops listening, as it does for a stalled disk. | `QuickAnswers.NobodyIsServedWhileManyUpdatesWait`. |
| One witness sends rollups when two cannot hear each other. | The third passes on what it hears of each. Without that, both sent, and in 2 of 150 runs at a distance a replica on a narrow link never caught up. | `no_hearsay`. |
| Totals are 64 bits. | The layers keep their wide path, and an image's trip through them keeps the marks of wrapping. | `growth_wraps`. |

## What it costs

- A replica that takes updates sees another's counts a sync and up to 2.5 ms later than before. P4 owes it all that was stamped 20 ms ago, so its answers are stale whenever saving takes more than about 15 ms, where they used to stay fresh. The promise is kept as it stands. Giving it the 100 ms that sums have would end that, and is the owner's choice.
- With two witnesses down, totals stand still at what was saved. They used to include the updates in the publishers' windows.
- An update that only the two dead witnesses have, and that no replica has in its totals, reaches nobody until one returns. An aggregator would have had it.
- A reply with totals is longer by one byte for each publisher.

## Options that were weighed and not built

| option | why not |
| --- | --- |
| Merge and serve on the witness's first thread, which would delete the second thread and its feed. | By the profile, that thread would take about 0.8 of a core at `kestrel` on a fast machine, and more than one on a slow one, with receipts waiting behind rollups. This is an estimate. |
| Let takers of updates go on adding on arrival. | They would disagree with takers of sums whenever saving stops, so the tail would have to stay. |
| Images that hold only the saved totals. | Old checkpoints would need the subtraction anyway, and the disk would need a new version. Keeping the format costs a second copy of a few milliseconds of updates in each image. |
| Make an image from a rollup's cut. | Each cut that is not sent keeps the base from moving, so with frequent checkpoints rollups would grow to the size of whole ones. |
| Let witnesses read each other's Progress from the switch, with no message of their own. | A proof would be two hops and a batch older, and would stop with the switches. |
| Let replicas make whole rollups for each other. | Snapshots already have a server, a paced client and a rule for union, and serve takers of updates and witnesses too. |

## The digest, which is the second half

[digest.md](digest.md) has its first plan, and what was built.

## What it measured

These are three runs of `kestrel` for 12 s, on a quiet machine whose skeleton takes 7.6 cores. That build also had [the credit](credit.md) and [the switch's pipeline](one-pipeline.md), so the gain is of all three together.
Those two alone collapsed, because the aggregators fell behind for good. No run had a wrong total or missed a flood.

| | without the three | with them | target |
| --- | --- | --- | --- |
| Million entries saved a second | 12.6, 11.4, 9.4 | 36.6, 37.9, 35.9 | 38.8 |
| The same at the slowest replica | | 0, 37.9, 0 | 38.8 |
| Share of fresh reads | | 0.08, 0.05, 0.04 | 0.999 |
| Acknowledgment, p50 in ms | | 20, 20, 30 | |
| Acknowledgment, p99 in ms | | 1,071, 895, 1,539 | 30 |
| Read, p99 in ms | | 910, 1,788, 1,525 | 10 |
| Flag, p99 in ms | | 19.6, 20.2, 20.2 | 20 |
| Cores | | 25.5, 25.0, 27.2 | 15.2 |

Replicas took 16.8 cores, switches 4.0, witnesses 2.6 to 3.05, and meters 1.75. A replica woke 3.3 times a tick, for 9 datagrams.

**Why the answers are stale is not known.** A witness takes about one core over four threads, so none is saturated on average, and the cause is more likely stalls. One update that waits 100 ms to be saved makes all answers stale,
and so do 200 publishers that hold counts back. The zeros probably come from a slow read, which blocks the benchmark's thread that notes the vector. These are the suspects:

1. With 128 MiB of log, each witness wrote a checkpoint every 0.6 to 0.9 s. Its first thread copies and checksums the whole image at once, its second codes it, and all three share a disk.
2. Queries, the disks' vectors and the echoes of rollups wait behind updates in a witness's one socket.
3. With 8 MiB of updates waiting, which is 45 ms of this stream, the second thread drops queries and echoes. With 32 MiB the first stops listening, and must repair what it missed.

For the first of these, `init`, `up` and the benchmark now let a log grow to three seconds of the stream. That is a guess, and has not been timed.

## Two lost disks

The first build gave up what was saved after a replica's last rollup, and a library test had been eased to accept that. On real processes, the history checker's `two_disks_lost` then never saved again without an operator:
even an idle cluster had lost heartbeats. Release 0.7.0 fetched all of it from an aggregator.

| option | result |
| --- | --- |
| Leave it to `accept-loss`. | It loses up to 2 s of acknowledged counts while every publisher still runs. |
| Keep a copy at the aggregators. | Not built. They would take the whole stream again. |
| Let a publisher keep its updates until its own rollup has them. | Not built. The witnesses may take the totals of a replica that is further behind, and some publishers take no rollups. |
| Let a publisher keep the updates of its last 2.5 s of saving, up to 16 MiB. | Chosen. Frames move from the window to a queue, with no copy. |

The witnesses also ask the holders for their vectors as soon as they know of a loss, and not only after `accept-loss`. They take one's snapshot, and the rest from the publishers.
With 100 replicas and 10 million entries a second, one witness dead for 5 s and then the other two emptied, all were serving 2.0 s after their start, and every total was exact.
In one run each of `kestrel-200`, a replica took 116 MiB where it had taken 108, and 0.036 core where it had taken 0.037. The mutants `publisher_keeps_nothing` and `holders_unasked` take away one half each.

At first a publisher served those updates to anyone. A witness that lags asks the publishers first, so its repair moved onto the replicas' uplinks. One run each of `narrow-uplinks` and of a smaller `witness-faults` was then worse,
but on a machine too busy to prove the cause. A publisher now serves them only while the witnesses ask what it has published.

With all three folders lost, `backup` still has only what a replica's last rollup had, and says how old that is. So it is if a publisher dies with the two disks.

## Two faults that more seeds found

**A restarted witness named live publishers silent** for about 20 ms, which made its answers stale. It dates a publisher by what its updates call saved until it can read the switch's clock, and by stamps once the publisher's clock is settled.
Between the two it dated nothing, which cost an idle publisher one heartbeat. It now goes on by the first way. `FramesThatWereHeldUpAreNoSignOfLife` failed for that in 51 of 400 seeds, and now in none.

**The last witness answered every replica with its whole vector five times a second,** which grows with the square of the replicas. It still answers each at once, and then spaces its answers to about 1,000 frames a second in all.
With 160 replicas it had sent 2,360 a second.

## Tests that were changed

A second reader checked each of these.

| test | change | verdict |
| --- | --- | --- |
| The models' `needs_second_disk`, `needs_named_lives_in_trim` and `needs_snapshot_check` | They expect another property to break. | As strict. With the earlier assertions taken out, each still breaks its former property. |
| The mutant `one_receipt_acknowledges` | A wrong sum now shows first. | As strict. Its test is unchanged, and `echo_acknowledges` still exercises the check of P6. |
| `partial_passes_unsaved` | Its test also looks for endless offers. | As strict, since it keeps its assertion. |
| `AnOrphanThatTheWitnessesLackMakesNobodyStale`, `APartialSubscriberFetchesAnUnsavedUpdateOfAnotherTopicFromItsPublisher` | An unsaved update must be absent from the totals. | As strict. Both require it once it is saved. |
| `NoStallRaisesWhatANodeSends` | Summed counts as repair. | Nothing bounded those frames. `NodesSayWhatIsSavedOnlyWhileSavingHasStoppedAndSeldom` now does. |
| The tests of the tail, and `read_prefix_refused.py` | `spreading_rules_test.cpp` takes their place. | No real process was left to check them. `test_sums.py` now reads with each witness as the last, and with none. |
| The benchmark's check that a fresh answer has all that was stamped | It counted from when an update was added to totals. | Weaker, for takers of updates too. It now counts from the arrival at a witness. |
| `TwoFoldersLost.SavingResumesWithAllThatAnAggregatorHas` | It accepted a loss. | Weaker, and restored as `SavingResumesWithAllThatTakersOfSumsHave`. |

These were ported afterwards:

| test | change |
| --- | --- |
| `lose_the_prefix` in `test_lost_register.py` | The holder is a replica that slept through the change of prefixes, or restarted after it. A backup from a replica waits for its rollup. |
| `ATakerOfSumsNeverGoesBackThoughALossIsAccepted` | Losing the aggregator no longer makes the witnesses wait, so it stops a publisher too. |
| `test_a_node_that_missed_a_restore_gives_takers_of_sums_no_later_total` | A replica misses it too, and the others are also read with no witness. |
| The history checker's `dead_run_turns_up` | Its filter read a life in a frame's body, so with encryption the fault passed and did nothing. It now goes by the header. |
| `AReplayFromBeforeAWipeIsNotCounted` | It encrypts the log's frames before it replays them. |
| `FramesThatWereHeldUpAreNoSignOfLife` | In 6 of 400 seeds the simulated reader had no answer for 30 ms, which the test took for an answer that names nobody. It now judges only answers. |
| `narrow-uplinks`, `mirage`, `test_bench.py` and the history checker | They keep their faults at the aggregators, and strike witnesses in the same ways. `witness-faults` does that for `kestrel-faults`. |

## Seeds that failed on the first build

Of 100 fresh seeds of `--trial overload-sums`, four failed where 0.7.0 failed none. None gave a wrong total.

| seed | what it shows |
| --- | --- |
| 710002 | A replica stays stale for over 150 ms. The witnesses are current, and replies seem to wait behind a rollup on a link of 77 Mbit/s. |
| 700017, 710013 | An aggregator sends over 1.25 times its healthy datagrams, nearly all repeats of rises. Its healthy count used to include 1,200 DiskQueries a second. |
| 710005 | At 15% loss a witness sends 1.36 times its healthy datagrams. It is not traced. |

`FarConvergence.TakesUnderASecondWithEverySwitchDown/4` failed once, on an earlier base. It has little margin: 24 seeds took up to 959 ms of the 1,000.
