# A witness's recovery.
mutant(recovers_with_one_other AWitnessRecoversOnlyWithAllThatBothOthersHave P5 exact/witness/witness_machine.cpp
       "std::ranges::all_of(others(), merged)" "std::ranges::any_of(others(), merged)")
mutant(recovers_without_merging AWitnessRecoversOnlyWithAllThatBothOthersHave P5 exact/witness/witness_machine.cpp
       "others_[one].merge->target.covered()" "true")
mutant(earlier_lives_unlearned ASupersededWitnessReceiptIsUncounted P1 exact/witness/witness_machine.cpp
       "next_life(lives_.all()[self_], context_->random())" "next_life(Life{}, 0)")
mutant(life_answered_before_sync AWitnessLifeCountsOnlyOnceTheOthersHaveSyncedIt P1 exact/witness/witness_machine.cpp
       "vector.witness.lives_on_disk[self_]" "vector.witness.lives[self_]")

# Receipts from a superseded witness life.
mutant(counted_receipt_stays ASupersededWitnessReceiptIsUncounted P6 exact/replica/replica_machine.cpp
       "publisher_.forget(restarted);" "")
mutant(late_receipt_counts ASupersededWitnessReceiptInFlightIsIgnored P6 exact/replica/replica_machine.cpp
       "return counts;" "return true;")
edit(late_receipt_counts exact/replica/publisher.cpp "digest.lives[witness] == known[witness]" "true")
mutant(counted_proof_stays ASupersededWitnessProvesNoFreshness P4 exact/replica/subscriber.cpp "proof_.forget(witness);" "")

# Dropping bodies.
mutant(trims_without_covering TwoWitnessesNeverEachDropWhatTheOtherLacks liveness exact/witness/witness_machine.cpp
       "std::ranges::all_of(other.trim->target.needs(), on_disk)" "true")
mutant(trims_by_own_disk TwoWitnessesNeverEachDropWhatTheOtherLacks liveness exact/witness/log.cpp
       "stream->on_disk = number;" "follower_->ledger.retained.release(*stream, stream->on_disk = number);")
mutant(any_snapshot_is_taken ASnapshotThatLacksWhatWasDroppedIsRefused P1 exact/ledger/image.cpp
       "stream.dropped > reached(stream)" "false")

mutant(partial_passes_unsaved APartialSubscriberPassesOnlySavedUpdates P10 exact/ledger/ledger.cpp
       "else if (number <= stream.released)" "else if (true)")
