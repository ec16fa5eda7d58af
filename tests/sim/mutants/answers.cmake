# Freshness.
mutant(no_digest AReceiptThatCannotBeRebuiltProvesNothing P4 state/streams.cpp "digest != receipt.digest" "false")

# Reads.
mutant(age_from_arrival AnAnswerIsAsOldAsItsQuery P4 sums/reads.cpp "clock.earliest(standing.current_ns)"
       "now - Duration(standing.at_ns - standing.current_ns)")
mutant(any_first_answer ARestartedReplicasFirstAnswerIsNotFromAnAggregatorThatLags P5 sums/reads.cpp
       "bool AnswerOrder::admit(const Answer& answer) {"
       "bool AnswerOrder::admit(const Answer& answer) { if (!last_) { last_ = {answer.source, answer.version, answer.obtained}; return true; }")
mutant(earlier_version_answers AnAnswerThatIsOvertakenIsNotGiven P2 sums/reads.cpp
       "answer.covers(*last_)" "answer.covers({last_->source, 0, last_->obtained})")
mutant(any_aggregator_answers AnotherAggregatorAnswersOnlyOnceItCoversTheLast P2 sums/reads.cpp
       "if (covers) {" "if (covers || (answer.source != 0 && !follows(answer.source))) {")
mutant(later_proof_answers ALaterProofAndAHigherVectorDoNotCoverTheLastAnswer P2 sums/reads.cpp
       "answer.version, answer.obtained}" "answer.version, answer.proven}")
mutant(own_totals_answer OwnTotalsAnswerOnlyOnceTheyCoverTheLast P2 sums/reads.cpp
       "if (keys.empty() || order_.admit(answer))" "if (true)")
mutant(tail_passes_for_saved NoAggregatorAnswersUntilTheTailThatWasShownIsSaved P2 sums/tail.cpp "saved_at_ = kNever;"
       "")
mutant(lower_disk_proves WithAWitnessUnheardEitherOtherDiskMayHaveWhatIsSaved P4 aggregator/saved_proof.cpp
       "std::max(stream.disks.of(by_age[1])" "std::min(stream.disks.of(by_age[1])")
mutant(fresh_while_disks_stall AnswersAreStaleWhileStampedUpdatesWaitForTheDisks P4 aggregator/aggregator_machine.cpp
       "std::clamp(stamped, just_stale, proof_.proven())" "proof_.proven()")

# Missing publishers.
mutant(holders_not_missing ThoseWhoHoldCountsBackAreMissingLikeTheSilent P4 replica/subscriber.cpp
       "has_enough_publishers(context_->cluster, freshness)"
       "has_enough_publishers(context_->cluster, {.silent_publishers = freshness.silent_publishers})")
mutant(old_repairs_heard UpdatesFromBeforeARestartAreNoSignOfLife P4 replica/subscriber.cpp
       "link_->knows(stamp.epoch)" "true")
mutant(old_multicasts_heard APublisherThatLivedAndDiedDuringAPauseIsSilent P4 replica/subscriber.cpp
       "now - link_->since(stamp, now)" "now")
mutant(held_welcome_believed FramesThatWereHeldUpAreNoSignOfLife P4 sync/switch_clock.cpp "now - asked < kPromptAnswer"
       "true")
mutant(holes_ignored AnOldHoleMakesAnswersStaleUntilItsPublisherIsGone P4 replica/subscriber.cpp
       "std::min(proof_.proven(), oldest_hole())" "proof_.proven()")

# Calls.
mutant(calls_mixed RandomCallsKeepTheirOrderUnderLossAndAnOutage P2 replica/pending_tick.cpp
       "count == 1 || encode(summed, trial) == summed.size()" "true")
