# Digests.
mutant(nobody_takes_over TheNextWitnessSpeaksWithinTwoTicksOfAnyFailureOfTheFirst P10 exact/witness/digests.cpp
       "overdue == kNever" "true")
mutant(all_go_on_speaking OnlyTheFirstWitnessSpeaksOnceItIsBack P10 exact/witness/digests.cpp "speaker < self_" "false")
mutant(detour_left_to_speaker AnotherWitnessTakesADetourThatTheSpeakerHasNotHeardOf P10 exact/witness/digests.cpp
       "detours_->around(through, block->topic, now).empty()" "true")
mutant(any_newest_life NoSpeakerPassesOnWordOfALifeThatTheOtherKnowsToBeSuperseded P2 exact/witness/disk_exchange.cpp
       "vector.newest != streams_->newest_digest()" "false")
mutant(passed_on_word_counts WhatASpeakerPassesOnFromASupersededWitnessIsIgnored "P[16]" exact/replica/publisher.cpp
       "digest.lives[witness] == known[witness]" "true")
mutant(failover_is_loss TheDeathOfTheSwitchInUseHoldsNothingBack P10 exact/replica/send_window.cpp
       "now - failed_at_ < kFailover" "false")
