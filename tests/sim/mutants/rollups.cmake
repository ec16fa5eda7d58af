# Rollups.
mutant(rollup_on_any_vector ARollupAppliesOnlyOnTopOfItsFirstVector P1 exact/sums/saved_vector.cpp
       "digest == head.digest && !behind" "digest == head.digest")
mutant(rollup_behind_replica ALateRollupTakesNothingBack P2 exact/sums/saved_vector.cpp "own.number > span.to.number" "false")
edit(rollup_behind_replica exact/sums/rolled_totals.cpp "vector_.advance(span.to);"
     "SavedVector next; for (UpdateId at : vector_.positions()) { if (at.life != span.to.life) { next.advance(at); } } next.advance(span.to); vector_ = next;")
mutant(rollup_ignores_other_streams ALaterCutThatLacksAnUpdateDoesNotCoverAnEarlierOne P1 exact/sums/saved_vector.cpp
       "digest == head.digest && !behind" "!behind")
mutant(read_before_folding AReadOfOwnTotalsSeesWholeRollups P1 exact/sums/rolled_totals.cpp
       "fold(segments_->index_of(variable, keys[index]), end());" "")
mutant(growth_wraps ATotalThatWrapsIsRightOnEveryBranch P1 exact/serving/layer.cpp "wrapped_.insert(place);" "")
mutant(unsaved_in_sums SumsHoldOnlyWhatTwoDisksHave P1 exact/repair/proof.cpp "stream.disks.of_two()" "stream.disks.of_any()")
mutant(unsaved_in_snapshot UnsavedUpdatesAreTakenOutOfASnapshot P1 exact/ledger/image.cpp "copier.append(totals.removed, body);" "")
mutant(replaced_disk_counts ADiskThatWasReplacedCountsForNothing P1 exact/witness/witness_machine.cpp
       "proof_.forget(restarted);" "")
mutant(any_rollup_catches_up ARestartedReplicaWaitsForAllThatWasSaved P5 exact/replica/sums_taker.cpp
       "own_.proven >= started_" "rollup_standing_.run != 0")
mutant(takeover_by_silence ASenderThatLagsIsReplacedThoughItIsNotSilent P3 exact/serving/rota.cpp
       "&Other::proven).proven" "&Other::heard).heard")
mutant(slow_replica_asks_all AReplicaThatKeepsStandingStillAsksOneWitnessForWholeRollups P10 exact/replica/sums_taker.cpp
       "intake_->resumed_at()" "kLongAgo")
mutant(no_hearsay OneWitnessSendsThoughTwoCannotHearEachOther P10 exact/serving/rota.cpp "!reply.third.empty()" "false")
