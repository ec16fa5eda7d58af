# A check of the tests that 0.8.0 changed

A model that had made none of these changes compared each with what it replaced in release 0.7.0. It did so by reading, and built no mutant again. Unlisted changes only follow a new name, a new interface or encryption.

## Weaker than before

| test | change | what is no longer checked |
| --- | --- | --- |
| `AnUpdateThatOnlyATakerOfSumsStillHasReachesAll`, and the other tests of the tail | They are deleted with the tail. | That an unsaved update spreads while two witnesses are down. [The design](../one-history.md) gives that up, and `spreading_rules_test.cpp` covers saved ones. |

## Weakened, and since restored

The check found the first five of these weaker. [The system was mended](../credit.md#queues-that-drop), and this table is by the author of that change. A second reader compared the code of the first row with that of 0.7.0, and found it as strict, since its third case demands the held counts.

| test | how it had been eased | now |
| --- | --- | --- |
| `AQueueShrinksTheWindowsUntilItStopsDropping` | It allowed one drop for two frames that pass, in place of one for 50. | It has its limits and both its rates. With no echoes and a third of the receipts, 40,000 datagrams a second carry all the load, so nothing need be held there. It also runs at 23,000, where counts must be held. |
| `WindowsShrinkWhenNoAggregatorKeepsUp` | It only required stale answers. | `WindowsShrinkWhenNoWitnessKeepsUp` has its limits, with three takers on the rate that two shared. |
| `ALostEchoAloneCausesNoResend` | Its successor never lost two digests in a row. | `DigestsThatAreLostAtRandomCauseNoResend` loses 30% at random, and allows no resend. |
| `NoneWaitsForAnIdlePublisher` | It timed only updates that were alone in their block's tick. | It times all, from when two disks have all that their digest calls saved. Release 0.7.0 timed from a witness's last sync, and so also left out the wait for the rest of a tick. With that wait the mean is 0.14 ms, and without it 0.07. |
| `TheNextWitnessSpeaksWithinTwoTicksOfAnyFailureOfTheFirst` | It allowed one resend. | It allows none. |
| `NothingThatComesBehindAHoleIsThrownAway` | Its sizes were halved. | It runs with both. |
| `LossAloneHoldsNothingBackAtALargeIngress` | It had twice the time for its 50 resends. | It has the first time again. |

## As strict, or stricter

| test | change | verdict |
| --- | --- | --- |
| `Handover.*` | Five cases that allowed or demanded a reported loss, or checked less, now demand that every datagram counts once with no report. | Stricter. All six latenesses remain, and ten cases are new. |
| `Orders.AnActorThatHasYetToReadThePrefixesSuspendsNoBan` | The actor must have the route, where it had to lack it. | Stricter. The old line asserted a lifted ban. |
| `FramesThatWereHeldUpAreNoSignOfLife` | It ignores moments with no answer. | As strict. Only a refusal or a gap has no age, neither can be fresh, and the last check is unchanged. |
| The three expected failures in `far_sums_test.cpp` | They try eight phases in place of four. | The demand is stricter, and the breach is still open. As expected failures they guard against nothing, and did not before. |
| `TakersOfSumsGiveBackAllThatTwoLostDisksHad` | It waits for one acknowledgment, and not for an empty window. | As strict. Later updates may now be under way at the loss. |
| `ARunThatDiedWhileRegisteringDelaysNoFlagWhenItTurnsUp` | The dead run surely outranks the live one. | Stricter, since the fault no longer rests on chance. |
| `OnlyPublishersGetSaved`, `EachWitnessSendsABlockOneATick`, `ADetourForAllBlocksAddsNone`, `Doubts.*` | They are ported to digests. | As strict, but that witnesses hear digests by design. |
| `AWitnessThatLivesOnRepairsSendsNoMoreOfThem` | Its port counted only that witness's digests, though others may now speak for it. | It counts all three now, and passes with the same bound. |
| `AReplicaThatLosesNothingHearsFewCopiesFromTwoSwitches` | It expects six waking frames, where it expected five. | It is still exact. It counts frames, so it does not check that they make only three trains. |
| `LossAloneHoldsNothingBackAtALargeIngress` | The same five held ticks must cover 2 s in place of 1. | Stricter. |
| `SumsRules`, `CutOffSums`, `Sums`, `CatchingUp`, `SplitTotals`, and the library's and cluster's tests of sums | Witnesses are struck where aggregators were. | As strict. Where a third witness could have answered in the struck one's place, its replies are dropped. `ATakeoverCostsNoWholeRollup` restarts each sender, since two dead witnesses stop saving. |
| `AnAggregatorGetsItsDetourThroughASwitchThatTheWitnessesReach`, `standing_queue_test.cpp` | They are deleted with their mechanisms. | Aggregators take no receipts now, and nothing measures a standing queue. |
| The simulator's census | It reads a frame's kind without decrypting it. | As strict. Its margin and its kinds are unchanged. |
| The mutants `earlier_lives_unlearned`, `life_answered_before_sync` and `partial_passes_unsaved`, and three of the model's rules | They expect another promise to break first. | As strict. The edits and the old assertions are unchanged, and six other mutants still reach P6. |
| The mutant `late_receipt_counts` | It takes away two guards in place of one. | As strict in all. `passed_on_word_counts` takes away the new guard alone. |
| The simulator's checks | Freshness is owed with no aggregator, and takers of sums must agree with no witness. Whatever a replica applies must be on two disks. | Stricter. |
| The history checker | Its faults strike witnesses as servers, and `dead_run_turns_up` goes by the header. | As strict. The filter's offsets match the header, and no other filter reads a body. |

## Tests that changed with the seal, responses and limits for hosts

Another reader, who had made none of these changes, compared them with the tests before. That too was by reading, with no mutant built. No scenario was changed or deleted.

| test | change | verdict |
| --- | --- | --- |
| The simulator's census | A meter's repeats are allowed by the flood, and no longer by the second. A failing seed prompted it. | **Looser where the trouble has more floods a second than the healthy period,** and stricter where it has fewer. That share is drawn, so the old bound was wrong. The margin is unchanged, and trouble that multiplies the repeats of one flood still fails. |
| The cluster tests' `run` | It accepts exit code 4 from `status` wherever it demanded 0. | As strict about readiness, since a blind node used to give 0. Only `test_apply.py` still demands 0. |
| `Seeds.KeepEveryPromise` | 4% of its seeds now lose a site. | Those seeds no longer run their faults or sums. The other trials keep theirs, and the tests that pin one seed name its trial. |
| The benchmark's samples of arrivals | Their gap allows for the entries of floods. | Scenarios with many floods check fewer arrivals, by the same limits. The aim is still a million samples. |
| The benchmark's judge | It excuses no witness beside one that is gone for good, and ends in an outage only if the faults do. | Stricter. |
| `OnlyTheCopyOfASignalThatGoesWithTheUpdatesIsSpare`, three `spare_` mutants, and the spare signals in `udp_test.cpp` | They are deleted with the mechanism. | Nothing is left to check. `UpdatesThatAreStuckAtTheLastSwitchHoldUpNoSignal` has gained the case that the mechanism failed, and has no mutant now. |
| `AQueueThatDropsMuchHalvesTheTicks` | It is the restored test above. Its mutant `loss_ignored` has moved to a new test with a policer. | Stricter on drops. Its rate of 30,000 has become one above and one below. |
| The other six restored tests | They are as that table says. | As strict or stricter. `NoneWaitsForAnIdlePublisher` times more updates, but from the last that their digest calls saved. |
| `test_reload.py`, `test_an_input_can_name_its_replicas` | The input that `reload` must refuse is a capture, where it was an interface. | As strict, since interfaces now change with no restart. |
| `test_renumbering_refuses_rules_that_would_not_fit` | It also demands the refusal while the cluster runs. | Stricter. |
| `Inquiry.*`, `test_exabgp.py`, `test_routers.py` | Their filters name a destination port. | Still exact. The filter for a whole protocol has a case of its own. |
| `SflowToRoutes.*` | Its world can also send flow records, and then runs longer. | As strict. Without a timeout, its times and draws are unchanged. |
| The mutants `only_its_pair`, `recovers_without_merging`, `earlier_lives_unlearned` and `torn_write_is_read`, and three in the meter | They follow code that has moved. | Each takes away the same rule, and names the same test and promise. |

## The benchmark and the impairer

**Dating a stamp by the arrival at a witness** is as strict as 0.7.0. Three witnesses draw samples where three aggregators did, and the earliest sighting counts. Apply times now end when a witness sums the update, which is later.

**Dating a published update by its tick** flatters no acknowledgment or apply time. Those run from a tick's schedule to a reading of the clock by the observer. That date has two other uses. It starts `converge_ms`, which can only grow.
And it ends a hold, during which a fresh answer must name the publisher once a second has passed. Held counts leave with a later tick, so they still show. The judge would miss only a publishing thread that stalled for over a second inside one tick, with no fault injected.
The checks that a fresh answer has all that was saved or stamped do not use it.

**The impairer** never delivers early. It releases a datagram only once its time has come, and that time counts from the kernel's stamp, or from later if there is none. Only a step of the wall clock could shorten it, as before.
A replica that dozes meets the start or end of a deafness up to a tick off. `receiver_test.cpp` at first checked only the time that a datagram was said to have come, which is the due time however early it is delivered. It now checks the delivery too.

## The new code

The digest, the tick's one owner and its queues, the lent ring, encryption and the adder's narrow queue were read for lost data, wrong answers, deadlocks and spins.

**A speaker could spin, and send digests in every turn.** It notes how far it owes a publisher word, which may rest on the two other disks. When one of those witnesses restarted, it forgot that disk's word but kept the debt.
No digest could then pay the debt until a second disk had those updates, and with the speaker's own disk stalled none could. It now forgets the debt too.
`ASpeakerOwesNothingThatRestedOnTheWordOfAWitnessWhichHasRestarted` is the test. Without the fix the witness sent 3,115 to 6,248 digests in 100 ms, and with it at most 30.
Two earlier scripts missed the fault, because the debt must be under 7 ms old when the new life is heard of.

Nothing else was found. The simulator lacks the rest of 1.25 ms that a witness takes between turns under heavy load, so only real processes test that.
