# The register.

mutant(votes_before_copying AnEmptyDiskCopiesTheCellsBeforeItVotes register control/acceptor.cpp
       "sources_[acceptor_at(witness)] = {.token = context_->make_token(), .is_needed = true};" "")
mutant(votes_before_syncing AChangeIsDoneOnlyOnTwoDisks register control/acceptor.cpp
       "if (!cells_->is_on_disk(cell)) {" "if (false) {")
mutant(ballots_outlive_restarts ARestartVoidsTheBallotsUnderWay register control/acceptor.cpp
       "Ballot{lives_->all()}," "")
edit(ballots_outlive_restarts control/acceptor.cpp "proposal.ballot.lives != lives_->all() ||" "")
mutant(copies_vote ACopyIsNoVote register control/acceptor.cpp ".is_copy = true" ".is_copy = false")
mutant(votes_unchecked TwoLostDisksLeaveEveryChangeOrNoAnswer register exact/witness/lost_updates.cpp "lacks_cells() ||" "")
mutant(earlier_runs_given_back TwoLostDisksLeaveEveryChangeOrNoAnswer register control/acceptor.cpp
       "seen = taken.mapped().second;" "seen = {};")
mutant(late_answers_count LateAnswersOfLostDisksFinishNoCall register control/proposer.cpp
       "std::exchange(mark_asked_[witness], token) == token" "true")
