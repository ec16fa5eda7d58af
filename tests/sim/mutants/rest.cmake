# Rest.
mutant(repeats_unanswered APublisherWhoseRepeatsAreLostIsNeverSilent P10 replica/publisher.cpp
       "last_ = Last::kRepeat;" "")
mutant(one_witness_decides_rest ANodeThatIsDeafToThePublishersSwitchStillHearsThem P10 witness/rest.cpp
       "std::ranges::min(calm_at_)" "std::ranges::max(calm_at_)")
mutant(idle_disk_unprobed CallsAreRefusedSoonAfterTwoDisksStall P6 witness/log.cpp "now + kProbeInterval" "kNever")
