# Marks, and accepted losses.
mutant(mark_not_shown MarksShowThreeOldFoldersAfterAPowerCut P5 exact/replica/replica_machine.cpp
       "question.token, marks().mark()," "question.token, ReplicaMark{},")
mutant(own_receipts_unchecked TwoOldFoldersShowThoughTheThirdCoversEveryMark P5 exact/witness/witness_machine.cpp
       "identity_.on_mark(answer.mark);" "")
mutant(replicas_not_awaited AReplicaWithNoMarkDoesNotSpeakForTheRest P5 exact/witness/lost_updates.cpp
       "return excused_ ||" "return true ||")
mutant(fetch_not_awaited AnAcceptedLossWaitsForASlowFetchAndAStalledWitness P5 exact/witness/last_chance.cpp
       "if (is_anywhere(Fetch::kUnderWay))" "if (false)")
mutant(stalled_holder_given_up AHolderThatStallsInAFetchIsNotGivenUp P5 exact/witness/last_chance.cpp
       "acceptance.has_fetched && is_anywhere" "false && is_anywhere")
