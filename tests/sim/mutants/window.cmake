# The credit.
mutant(any_loss_halves LossAloneHoldsNothingBackAtALargeIngress P10 exact/replica/credit.cpp "kMostLost * frames()" "0")
mutant(nothing_earned LossAloneHoldsNothingBackAtALargeIngress P10 exact/replica/send_window.cpp "credit_.on_saved();" "")
mutant(loss_ignored APolicerThatDropsMuchHalvesTheTicks P10 exact/replica/credit.cpp "kMostLost * frames()" "frames()")
mutant(room_unused AQueueShrinksTheWindowsUntilItStopsDropping P10 exact/replica/credit.cpp
       "(kGrowth * limit_) + kStepFrames" "0")
mutant(late_is_not_lost ASprayLeavesALongQueueOnTheUplinkShortEnoughForSignals P10 exact/replica/credit.cpp "{.late = 1}"
       "{.prompt = 1}")
mutant(credit_ignored PublishersThatReturnTogetherFitTheSockets P10 exact/replica/credit.cpp "std::min(left_, free)" "left_")
mutant(earnings_kept ATimeoutShutsAndShrinksTheWindow P10 exact/replica/credit.cpp "std::max(1 - (ticks / memory), 0.0)" "1")
mutant(windows_unbounded NothingThatComesBehindAHoleIsThrownAway P10 exact/replica/send_window.cpp
       "bytes > share" "bytes > SIZE_MAX")
mutant(equal_parts ABusyPublisherAmongManyIsNotHeldToAnEqualPartOfTheRoom P10 exact/replica/send_window.cpp
       "kByteOfFastestStream * room" "kByteOfFastestStream")

# Queues that drop.
mutant(lag_ignored AQueueShrinksTheWindowsUntilItStopsDropping P10 exact/replica/publisher.cpp "digest.is_crowded" "false")
mutant(stamping_ignored AQueueShrinksTheWindowsUntilItStopsDropping P10 exact/replica/credit.cpp "brink_.neared_at() == now"
       "false")
mutant(other_witnesses_ignored WindowsShrinkWhenNoWitnessKeepsUp P10 exact/witness/crowding.cpp "report.is_crowded" "false")
mutant(slowest_witness_paces OneThatFallsBehindHoldsNobodyUpAndCatchesUpWhileTheLoadLasts P10 exact/witness/crowding.cpp
       "heard - crowded < 2" "true")
mutant(loss_shrinks BusyHostsHoldNothingBackThoughTheirLinksAreLossy P10 machine/brink.cpp "evidence_ - kRefuted"
       "evidence_")
mutant(probes_are_losses ProbesForLateDigestsAreNoLosses P10 exact/replica/send_window.cpp
       "credit_.on_needless(update.resends);" "")
mutant(probes_unasked DigestsThatAreLostAtRandomCauseNoResend P10 exact/replica/send_window.cpp "asked_at_ < answered" "false")
mutant(reordering_ignored JitterHoldsNothingBackAndCausesFewResends P10 exact/replica/send_window.cpp
       "now - reordered_at_ < kReorderingRemembered" "false")

# A full host.
mutant(backlog_keeps_the_core ASpraysBacklogGivesWayWhileTicksWaitForACore P10 nodes/ticker.cpp
       "waited_ > kLongestWaitOfBacklog" "false")
mutant(drain_keeps_the_core ASpraysBacklogStillGivesWayWhenTheSprayIsOver P10 nodes/ticker.cpp
       "is_heavy ? 0 : kFramesOfLightTick" "is_heavy ? 0 : SIZE_MAX")
