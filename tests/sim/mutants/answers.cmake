# Freshness.
mutant(no_digest AReceiptThatCannotBeRebuiltProvesNothing P4 exact/ledger/streams.cpp "excess != 0 && earlier == nullptr" "false")

# Reads.
mutant(age_from_arrival AnAnswerIsAsOldAsItsQuery P4 exact/sums/reads.cpp "clock.earliest(standing.current_ns)"
       "now - Duration(standing.at_ns - standing.current_ns)")
mutant(any_first_answer ARestartedReplicasFirstAnswerIsNotFromACurrentWitnessThatLags P5 exact/sums/reads.cpp
       "bool AnswerOrder::admit(const Answer& answer) {"
       "bool AnswerOrder::admit(const Answer& answer) { if (!last_) { last_ = {answer.source, answer.version, answer.obtained}; return true; }")
mutant(earlier_version_answers AnAnswerThatIsOvertakenIsNotGiven P2 exact/sums/reads.cpp
       "answer.covers(*last_)" "answer.covers({last_->source, 0, last_->obtained})")
mutant(any_witness_answers AnotherWitnessAnswersOnlyOnceItCoversTheLast P2 exact/sums/reads.cpp
       "if (covers) {" "if (covers || (answer.source != 0 && !follows(answer.source))) {")
mutant(later_proof_answers ALaterProofAndAHigherVectorDoNotCoverTheLastAnswer P2 exact/sums/reads.cpp
       "answer.version, answer.obtained}" "answer.version, answer.proven}")
mutant(own_totals_answer OwnTotalsAnswerOnlyOnceTheyCoverTheLast P2 exact/sums/reads.cpp
       "if (keys.empty() || order_.admit(answer))" "if (true)")
mutant(any_vector_is_held ALaterProofAndAHigherVectorDoNotCoverTheLastAnswer P2 exact/sums/saved_vector.cpp
       "return digest == other.digest;" "return true;")
mutant(one_disk_proves WithAWitnessUnheardEitherOtherDiskMayHaveWhatIsSaved P4 exact/repair/proof.cpp "covered_.of_two()"
       "covered_.of_any()")
edit(one_disk_proves exact/repair/proof.cpp "covered_unsynced_.of_two()" "covered_unsynced_.of_any()")
mutant(fresh_while_disks_stall AnswersAreStaleWhileStampedUpdatesWaitForTheDisks P4 exact/serving/server.cpp
       "std::clamp(stamped + sums::kSavingAllowed, just_stale, proof.proven())" "proof.proven()")
mutant(fresh_while_updates_wait WhatAStalledSwitchGaveToNoWitnessMakesTheAnswersOfThoseWhoHaveItStale P4
       exact/repair/proof.cpp
       "waiting_.empty() ? kNever : oldest_.front().stamped" "kNever")

# Missing publishers.
mutant(holders_not_missing ThoseWhoHoldCountsBackAreMissingLikeTheSilent P4 exact/replica/subscriber.cpp
       "has_enough_publishers(context_->cluster, freshness)"
       "has_enough_publishers(context_->cluster, {.silent_publishers = freshness.silent_publishers})")
mutant(old_repairs_heard UpdatesFromBeforeARestartAreNoSignOfLife P4 exact/repair/proof.cpp
       "link_->knows(stamp.epoch)" "true")
mutant(old_multicasts_heard APublisherThatLivedAndDiedDuringAPauseIsSilent P4 exact/repair/proof.cpp
       "now - link_->since(stamp, now)" "now")
mutant(held_welcome_believed FramesThatWereHeldUpAreNoSignOfLife P4 fabric/link/switch_clock.cpp "now - asked < kPromptAnswer"
       "true")
mutant(holes_ignored AnOldHoleMakesAnswersStaleUntilItsPublisherIsGone P4 exact/replica/subscriber.cpp
       "std::min(proof_.witnessed(), proof_.oldest_lacking(now))" "proof_.witnessed()")
mutant(unsynced_ignored WhatAStalledSwitchGaveOnlyToTheWitnessesMakesAnswersStaleWhileTheirDisksSync P4
       exact/replica/subscriber.cpp "proof_.witnessed()" "proof_.proven()")

# Calls.
mutant(calls_mixed RandomCallsKeepTheirOrderUnderLossAndAnOutage P2 exact/replica/pending_tick.cpp
       "count == 1 || encode(summed, trial) == summed.size()" "true")
