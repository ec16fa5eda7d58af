# One digest in place of the echo and three receipts

This replaces [one-receipt-a-tick.md](replaced/one-receipt-a-tick.md), and is the second half of [one history](one-history.md).

## The problem

In each tick of `kestrel` a replica got nine small datagrams: an echo for each of its 3.7 updates, a Saved receipt from each witness, lists and Welcomes. The switches sent 148,000 echoes and 120,000 receipts a second.
A model with one digest saved 1.1 cores, and 0.2 more when the digest shared the rollup's train.

## The options

The first plan had rows of 11 bytes for blocks of 100, with the speaker's own verdict on what is saved. It was not built. Each of its rules turned out to exist only because of that compression.

| the plan | what was built | why |
| --- | --- | --- |
| One saved number, and a mask of the disks that were counted. | Three numbers, one for each disk. | A digest is then the three old receipts in one frame. The publisher's tally, its marks and the model stay as they were, and two witnesses that cannot hear each other still save. |
| A hash of the block's lives, and a request for one's own mark when it changes. | The life in each row. | It costs 8 bytes, and needs no second message. |
| One stamp in a row, and a second frame for callers and observers. | Every stamp, at two or three bytes. | The benchmark takes every acknowledgment, so the second frame would have been the echo again. |
| Blocks of 100, every 7.5 ms. | The 32 blocks that there were, each as soon as its updates are saved. | A block's publishers tick together, so most have their acknowledgment at the next tick. An idle block gets one digest for each heartbeat. |
| The speaker is chosen by its proof, and says so in its disk vector. | Witnesses hear the digests, and speak when something that they know goes untold. | One rule covers a speaker that is dead, deaf, far, stalled or on a dead switch. |
| The digest replaces Progress. | Progress stays. With no taker of updates it leaves every 25 ms, and not every 2.5. | A taker would have had to join 32 frames into one vector. |

## The rules that look optional

| rule | what fails without it |
| --- | --- |
| A disk's word counts only under the latest life that the publisher knows of that witness, whoever passed it on. | `passed_on_word_counts`, and `NO_NAMED_LIVES` in the model. |
| A witness reads another's vector only if both know the same newest lives. A vector names the last life that has an update, so a speaker that had missed a registration would acknowledge a superseded life. | `any_newest_life`, and `NO_SAME_NEWEST`. |
| Stamps are repeated until the publisher's own updates show that it has them. | `stamps_told_once`, and `missed_stamps_resend` for those that a long deafness lets expire. |
| Another witness takes over, and gives way again. | `nobody_takes_over`, `all_go_on_speaking` and `detour_left_to_speaker`. |

## What failed on the way

| what happened | cause | rule |
| --- | --- | --- |
| A publisher beside its switch and 150 ms from the witnesses resent 40 updates a second for good. | It waited for a stamp as long as the least recent delay, and each resend made a short false sample. | The wait follows the mean and deviation, and a doubtful sample counts from the stamp's time. It resent 15 in all. |
| Behind a full switch, 53 frames were dropped for each 100 that passed, where the test allows 50. | A witness that lost one digest began to speak, so loss multiplied the digests. | A speaker that has been heard lately gets one more tick. That makes a takeover last two ticks in place of one. |
| A taker of updates had its acknowledgment, and lacked the counts. | It had lost its own multicast, and the digest came before any Progress. | It takes its own copy before the acknowledgment drops that. |
| A leaf took over 70 ms to find that it had lost a switch. | After an answer to a doubt it waited for a frame before it watched again. Three receipts had hidden that. | It goes on watching, and always takes Progress. |
| A witness on a link of 2 Mbit/s did not recover. | Disk vectors now also flow in a cluster with no aggregators, 800 a second. | There they follow each sync, and otherwise leave every 25 ms. |
| A spray kept a queue at 90 ms. | A heartbeat lifted the limit that losses had set, as a call does. | Heartbeats take no credit. |
| Totals took just over a second to converge through a far switch, on one or two seeds of eight. | A cut came 20 ms before the last update, and the traffic was too light to hurry the next. | Through a far switch any traffic does. |
| A switch's death halved the credit 252 times among 400 publishers, and 2,631 ticks held counts back. | Without the echo it takes a tick longer to notice, and three lost ticks are over a quarter of a sample. | For 50 ms after the first probe in 400 ms, resends are free and count as no loss. No credit halved, and 167 ticks held counts back, against 150 in a run with no fault. |
| Reviewing blocks took 0.3 core in `quiet-400`. | Each disk vector made all three witnesses look at all 1,300 possible publishers. | Only blocks that await the disks are reviewed, and at a listener only every 3 ms. |

Counting a stamp that reached the speaker by repair as a loss was weighed, and not built. A speaker that is cut off from one switch would have halved every publisher for good.

## Riding

The witness's two threads share nothing for it. Trains leave on a beat of its clock, with 41 pages every 6.5 ms where they had 44 every 7. The first thread sees the pages' echoes pass, and while they do,
it sends the digests through that switch 1 ms before each beat. If another witness than the speaker sends the rollups, digests travel alone.

## What it measured

These are single runs of `kestrel` for 8 s, on a machine whose skeleton takes 6.1 cores. Other changes lie between them, so only the counts of datagrams are the digest's alone.
In none did the switch yet join digests and pages in one train, so riding has not been timed by itself.

| | before | the digest | with a switch's death | the same, with the last two rules above |
| --- | --- | --- | --- | --- |
| Small datagrams to a replica in a tick | 9 | 3.9 | | |
| Echoes and receipts, or digests, that switches send in a second | 268,000 | 68,000 | 71,000 | |
| Cores of replicas, switches and witnesses | 12.1, 3.3, 2.7 | 11.2, 2.6, 3.4 | 13.7, 2.7, 3.0 | 12.0, 2.5, 2.5 |
| Acknowledgment, p50 and p99 in ms | | 10, 20 | 20, 40 | 10, 21 |
| Share of fresh reads | 0.91 | 0.9997 | 0.9979 | 0.9999 |

## Tests that were replaced

| test | what stands in its place |
| --- | --- |
| `OnlyPublishersGetSaved` | `APublisherGetsOnlyTheDigestsOfItsBlock`. Witnesses now hear digests by design. |
| `ALostEchoAloneCausesNoResend` | `ALostDigestAloneCausesNoResend` and `StampsThatNoDigestRepeatsAreFetched`. The first loses every third digest, where 30% of echoes were lost at random. Two lost digests in a row do cause one probe. |
| `EachWitnessSendsABlockOneATick` | `AReplicaGetsOneDigestATick`, with 1.2 in place of 3.2, and the same wait. |
| `NoneWaitsForAnIdlePublisher` | It counts from the second disk, and only for an update that is alone in its block's tick. |
| `ADetourForAllBlocksAddsNone` | A leaf asks, since a replica now gets a detour only for its own block. |
| `Doubts.ThoseThatWereIdle...` | Its gaps drop Progress too, or the leaf would have no doubts. |
| The three expected failures in `far_sums_test.cpp` | They try eight phases of the rollups in place of four. With two witnesses down, the old four now converge in time. |
| Three mutants | `one_receipt_acknowledges` breaks P6 first, and `earlier_lives_unlearned` and `life_answered_before_sync` break P1 first. |

## A wait that was never measured again

A replica that takes its own updates gets their stamps from those, so its estimate of a digest's delay gets no new samples. In seed 1222 it stayed at 115 ms after a slow spell, and the replica waited that long for a mute switch.
The estimate is now set aside once updates have gone on returning for that long.
