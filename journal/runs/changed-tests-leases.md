# Tests that changed when bans became leases

The design is in [bans as leases](../bans-as-leases.md). `stored_proofs_test.cpp` and `changed_rules_test.cpp` became `leases_test.cpp`, whose suite is `Leased`.

## Removed, because the design withdraws what they demanded

| what was demanded | tests | in their place |
| --- | --- | --- |
| New limits, lingers or responses end or convert a ban that stands. | `StoredProofs`: NewRulesTurnABlackhole…, AFloodThatGoesOnIsDropped…, ALaterFloodErasesNoEarlierProof, RaisedLimitsEndDiversionsForGood, AFilterReplacesABlackhole…, ABanLastsForThePresentLinger…. `ChangedRules`: all but the six that are named below. `CutOffActor`. `Notifications`: NewRulesHoldForTheWishes…, AShorterLingerThatOneActorHasAlone…. `WantedBans`: OtherRulesJudgeABan…. `FilterChoice`: OtherRulesJudgeEachRule…. `TargetLimits`: ABanStandsOnlyByALimit…. `test_a_longer_confirm_keeps_the_ban…`, and the script `cut_off_actor_lifts_others_ban.py` | `Leased`: NewLimitsLingersAndResponsesLeaveItAsItIs, AFloodThatGoesOnGetsTheNewResponseAtOnce, AShorterLingerHoldsForTheFloodAfterAnUnban, and the seeded model |
| What `allow` or turning the actions off has lifted does not return. | `Coordinator`: RemovingAnAllowEntry…. `StoredProofs`: AnAllowedVictimLosesItsDiversion, TurningTheActionsOff…. `WantedBans`: NewRulesLiftTheBans…, APrefixThatIsNoLongerAllowed… | `Leased`: AVetoHoldsAtOnce…, AnUnbanVoidsItForGood |
| A spread flood gets its narrowest prefix, and its victims are told from it. | `Inquiry`: UnderAStatedHoldAFewVictims…, ASpreadFloodBansItsNarrowestPrefix…, WhereAPrefixMayBeBanned…, OneVictimsPacketsNeitherStart…. `Bystanders`: NeighboursFlows…, TwoSteadyHosts…. Both scripts of `spread/` | The suite `Units`, and `Inquiry`: APrefixIsBannedWholeOnlyWhereItIsTheUnit… |
| Wishes, their slots and the basis of bans behave so. | `Notifications`: AWishThatOneLeaderEnded…. `TargetLimits`: AHostThatPassesTwoLimits…, AFloodWhoseLimitIsReplaced…. `WantedBans`: FloodsThatAreOverMakeRoom…, AProofOutlastsItsAlert…. `StoredProofs`: TheVictimsOfOneDiversion…. `HalfApplied`: BansGoByTheNewRules…, ABanThatCameMeanwhile… | `Leased`: PulsesOfOneFlood…, ARestartLiftsNoBanBeforeTheNextReportIsDue, TheVictimsOfManyDiversions…. `Notifications`: AFloodTakesThePlaceOfABanThatLingers |
| The wishes of 0.9.0 and 0.9.1 stay in force. | `StoredProofs`: ThoseOfRelease090…, ADiversionOfRelease091… | `Leased`: TheWishesOfEarlierReleases…, AnOldWishThatWasEndedOrDiverted… |

The scripts of bugs 3037, 4011 and 7071 became tests in `leases_test.cpp` and `test_standing_bans_slow.py`.

## Changed in what they demand

| test | change | reason |
| --- | --- | --- |
| From `ChangedRules`: AnActorThatWasCutOffRevivesNoBan, ASumDivertsANewMember…, AWiderLengthCovers…, AnUnbanLeavesAnotherResponses…, AWiderResponseCoversNo…, AFilterNeedsItsOwnKind… | In the first, the ban runs out and is not lifted by a limit. In the next two, the old route stays beside the new. The rest are as they were. | Rules do not end a lease. |
| The seeded model of bans | It has leases, readings and unheard ingresses, and runs 30 seeds in place of 10. It no longer varies `confirm_ms`. | That now bears only on proofs, which this test is given. |
| `Bystanders`, and `Inquiry` tests that set `ban_prefixes` beside a victim | They run under the unit `host`. | Under `prefix` the neighbours are meant to be banned. |
| `Inquiry`: TheLingerCountsForEachAddress… | Its burst is gone. | A burst now extends a ban, which `Readings` tests. |
| `Inquiry`: AFloodOfCountsNeedsNoNewProof… | It allows no gap, where it allowed one of 0.7 to 1.1 s. | Bug 7070 |
| `Notifications`: ActorsThatChooseDifferentFilters… | Two choices give five rules, not four. | Leases merge by union. |
| `Notifications`: AfterAnUnbanAProofWhoseLingerIsOver… | A flood that goes on bans again, whenever it was proved. | The grace that needed the distinction is gone. |
| `Coordinator`: AfterARestartOrAPause… | Another host may stand in when the first is away for exactly the linger. | The ban ends one step sooner, on time. |
| `Coordinator`: AtTheCapAFloodGoes…. `Exemptions`: OneIsListed… | They wait 5 s longer for a flood to count as over. | The product always took 5 s. The tests' stand-in for it took 1 s. |
| `Exemptions`: ABanThatOnlyLingered…. `Orders`: AFolderOfAnyAge… | They wait ten minutes longer for an ended exemption to be dropped. | It must outlast the leases that it voids. |
| `NamedOrders`: AnUnbanOfAllExemptsNothing…. `test_allowing_an_address_lifts…` | The first uses `allow` in place of a limit. The second has its short linger from the start. | Rules only veto. |
| `test_hosts_and_kinds_are_flagged…` | It has a linger of 3 s, so that a raised limit lets bans run out. | Rules only veto. |
| `test_a_diversion_is_widened_to_a_prefix…` | The flood goes on through the change, and the old route stays beside the new. | The same |
| `test_a_sparsely_sampled_flood…` | Its exporter goes on sending after the flood. | A silent exporter leaves a ban unconfirmed. |
| `test_another_replica_acts_for_a_dead_one`, `test_a_kill_in_the_middle_of_an_action…` | The flood enters at a replica that is not killed. | A ban waits for a dead ingress. |
| `test_nor_does_it_convict_the_prefix_around_it` | It demands that only the host is banned, and no longer that `status` is silent. | The prefix's other traffic is over the limit, so `status` rightly says why the prefix is spared. |
| `KnownIssues` of bug 6702 | They pass, and the second demands that the alert stays while nothing is heard. | See the bug. |
| The history checker's "P11 ban ends" | Its 2 s of slack are unchanged, and it leaves out the time in which a replica or leaf was down, all switches or aggregators were, or a link was cut. It takes that from its own faults. For 3 s after such a fault, it also leaves out the time in which the ban was listed as unconfirmed. | The linger does not run then. Four runs failed at first, since the replicas were blind for their routers: some had no tracked traffic, and owners took seconds to settle. `features.py` now declares its idle routers as quiet. |

## Checked by another model

I read the changes to the cluster tests, the history checker and the seeded model's faults. The removed unit tests I judged by this list, and not line by line.

| tests | verdict |
| --- | --- |
| Those in which rules ended or converted a ban | Withdrawn by the design. With a real router, `allow` still lifted a ban, and bans of an old unit or response ran out during their flood. |
| The seeded model | Stricter: three times the seeds, with bursts and lost ingresses. |
| The two that kill an actor | As strict about the takeover. The death of the flood's own ingress has moved to `test_a_ban_waits_for_its_own_ingress…` and the suite `Leased`. |
| "P11 ban ends" | Looser than the design needs. It excuses the time in which any replica was down, though only the flood's ingresses count, and after a fault it takes the cluster's word. The cluster test above covers the loss of another replica. |
