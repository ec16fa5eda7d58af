# Totals hold only what is saved, and that spreads without the witnesses.
mutant(unsaved_in_totals ATakerOfUpdatesAddsOnlyWhatTwoDisksHave P1 exact/ledger/ledger.cpp
       "std::min(stream.through, std::max(stream.saved, stream.released))" "stream.through")
mutant(publisher_keeps_quiet TheLastWitnessLearnsFromAPublisherWhatWasAcknowledged P3 exact/replica/replica_machine.cpp
       "context_->send(node_id(Role::kWitness, witness), own);" "")
mutant(takers_of_sums_keep_quiet TheLastWitnessLearnsFromAnyTotalsWhatIsSaved P3 exact/sums/peer_totals.cpp
       "vectors_.tell_summed(witness, std::move(marks));" "")
mutant(takers_of_updates_keep_quiet TheLastWitnessLearnsFromAnyTotalsWhatIsSaved P3 exact/repair/follower.cpp
       "answer.push_back(stream.at(stream.summed));" "")
mutant(no_peers_totals WithNoWitnessATakerOfSumsTakesAPeersTotals P3 exact/sums/peer_totals.cpp
       "client_.poll(wants_image," "client_.poll(false,")
mutant(no_last_holder WithNoWitnessATakerOfUpdatesTakesTheTotalsOfATakerOfSums P3 exact/repair/follower.cpp
       "holder ? holder : last_holder(now)" "holder")
mutant(image_takes_counts ImagesLeaveNoTraceInTheRollups P1 exact/serving/layer.cpp "to.spill(at++, counts);" "++at;")
mutant(publisher_keeps_nothing TakersOfSumsGiveBackAllThatTwoLostDisksHad P10 exact/replica/send_window.cpp
       "kept_.find(" "kept_.find(1'000'000 + ")
mutant(holders_unasked TakersOfSumsGiveBackAllThatTwoLostDisksHad P10 exact/witness/last_chance.cpp
       "if (holders_.empty()) {" "if (holders_.empty() || !acceptance_) {")
