# When two witnesses fence the third.
mutant(fenced_at_once AfterABriefCutItCanTakeThePlaceOfASurvivor liveness exact/witness/seal.cpp "kCutOff = 10s" "kCutOff = 1s")
mutant(fenced_by_one AWitnessThatOneOtherHearsIsNotFenced liveness exact/witness/seal.cpp
       "peer.misses_third && misses_third(witness)" "misses_third(witness)")
mutant(own_deafness_counts AnOutageOfTheWholeNetworkIsNobodysSilence liveness exact/witness/seal.cpp "has_paused ? now" "false ? now")
mutant(any_answer_is_fit OneThatStartsBehindACutLinkIsOutlived liveness exact/witness/seal.cpp "is_fit(witness, state)" "true")
mutant(stall_untold OneWhoseDiskHangsIsOutlived liveness exact/witness/witness_machine.cpp "is_stuck_ ?" "false ?")
mutant(stuck_partner_fences OneWhoseDiskHangsHelpsToFenceNoOther liveness exact/witness/seal.cpp "is_partner_fit &&" "")

# What a seal needs.
mutant(sealed_without_fetching NoneSealsBeforeItHasAllThatTheOtherHas P5 exact/witness/seal.cpp "peer.owed->covered()" "true")
mutant(sealed_behind_own_fence NoneSealsBeforeTheOtherKnowsTheFence P5 exact/witness/seal.cpp
       "named == fence_beside(witness)" "fence_beside(witness)")
edit(sealed_behind_own_fence control/acceptor.cpp "|| reply.lives != lives_->all()" "")
mutant(sealed_without_cells ASealWaitsForTheCells register exact/witness/seal.cpp "cells_->has_merged()" "true")
mutant(sealed_with_any_list ASealTakesNoCellsFromAnOldDisk register control/acceptor.cpp "(reply.is_refused ||" "(")

# Recovering from one witness.
mutant(vouches_without_seal NoneSealsBeforeItHasAllThatTheOtherHas P5 exact/witness/seal.cpp
       "return fence && fence == on_disk_ && fence->witness != partner;" "return true;")
mutant(any_sealed_folder_vouches ASealOnOneOfTwoStartingWitnessesIsNotEnough P5 exact/witness/seal.cpp
       "(peers_[*witness].counts || binds(*witness))" "true")
mutant(lost_folders_vouch TwoFoldersThatAreKnownToBeOldWaitForTheThird P5 exact/witness/witness_machine.cpp
       "lost_.is_known() ? std::nullopt : seal_.voucher()" "seal_.voucher()")
mutant(late_mark_needs_third AMarkThatComesLateStopsThemWithoutTheThird P5 exact/witness/lost_updates.cpp "is_sealed ? 1 : 2" "2")
mutant(seal_unlogged BothRestartWhenBothDisksHaveTheSeal liveness exact/witness/log.cpp
       "append_seal(pending_.last, seal_logged_);" "")
mutant(checkpoint_drops_seal BothRestartWhenBothDisksHaveTheSeal liveness exact/witness/log.cpp
       "append_seal(file, image_seal_);" "")

# The third's return.
mutant(disk_untried AStartOnASickDiskLeavesTheSeal liveness exact/witness/witness_machine.cpp "!log_.try_disk(now)" "false")
mutant(seal_outlasts_return TheThirdsReturnVoidsTheSeal P5 exact/witness/seal.cpp
       "lives_->all().at(closed_->witness) == closed_->life" "true")
edit(seal_outlasts_return exact/witness/seal.cpp " && peers_[witness].sealed == fence_beside(witness)" "")
mutant(returns_through_one TheThirdReturnsOnlyThroughBoth P5 exact/witness/seal.cpp
       "return fence && fence == on_disk_ && fence->witness != partner;" "return closed_.has_value();")
edit(returns_through_one exact/witness/seal.cpp " && peers_[witness].sealed == fence_beside(witness)" "")
mutant(forgotten_answer_stays AnAnswerOfAnEarlierLifeIsUncounted P5 exact/witness/witness_machine.cpp
       "others_[restarted].merge.reset();" "")
edit(forgotten_answer_stays exact/witness/witness_machine.cpp "all_needed(still_stands)" "true")
mutant(late_answer_counts AnAnswerOfAnEarlierLifeInFlightIsIgnored P5 exact/witness/witness_machine.cpp "&& is_latest" "")
mutant(replaced_process_answers AReplacedProcessDoesNotAnswerForItsSuccessor P5 exact/witness/witness_machine.cpp
       "is_outranked ?" "false ?")
mutant(lost_fence_keeps_cells_out AChangeComesBackThoughItsFenceWasLostWithTwoDisks liveness control/acceptor.cpp
       " || named == life_after(own, 0)" "")
