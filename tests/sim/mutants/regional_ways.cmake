mutant(no_other_core AReplicaTurnsToAnotherRegionWithin150Milliseconds P8 fast/lane/ways.cpp
       "nth + 1 < cores_.size()" "false")
mutant(lost_meter_told_by_beats AReplicaTurnsToAnotherRegionWithin150Milliseconds P8 fast/lane/relay.cpp
       "welcome_all(context_->self, now);" "")
mutant(signals_not_sent_again FloodsThatALostCoreTookWithItAreLateAndNotMissed P8 fast/lane/ways.cpp
       "stranded_at_ - timers::kSentAgain" "now")
mutant(no_past_rises FloodsThatALostCoreTookWithItAreLateAndNotMissed P8 fast/lane/lane.cpp "past_rises_.ask(now);" "")
mutant(far_paths_are_even AClockThatIsNotSynchronisedIsNamedAndRaisesNoFalseFlag P8 fast/signal/common_clock.cpp
       "has_regions_ ? std::exchange" "false ? std::exchange")
mutant(any_host_is_right AHostsClockThatBothSwitchesContradictIsNotBelieved P8 fast/lane/node_time.cpp
       "verdicts[0] >= 2" "false")
mutant(lateness_is_loss AReplicaThatWasLateInfersNoLoss P10 fast/lane/link.cpp "promised < now - timers::kFastDoze" "false")
mutant(quick_restart_unnoticed ACoreThatRestartsBeforeItIsMissedLosesNoFlood P8 fast/lane/link.cpp
       "source->lapsed = now;" "")
mutant(rivals_meet_at_once ARoutersTwoOwnersAreNotAddedUpWhenTwoHalvesOfARegionRejoin P8 fast/lane/grapevine.cpp
       "return is_admitted;" "return true;")
mutant(news_is_acted_on_at_once ARoutersTwoOwnersAreNotAddedUpWhenACutOfRegionsHeals P8 fast/lane/grapevine.cpp
       "now - changed >= kActedOn" "true")
mutant(returns_at_once NoFloodIsMissedAndNoCrowdCountsTwiceWhileACoreIsLostAndReturns P8 fast/lane/ways.cpp
       "> recovery" "> Duration{}")
mutant(returned_core_covers ACoreThatHasJustReturnedHidesNoFloodThatALostStandInTook P8 fast/lane/ways.cpp
       "now - contact.failed > timers::kTooOld" "true")
mutant(sums_have_one_keeper ARegionThatKeptItsOwnTimeDuringACutRaisesNoFalseFlagAsThatHeals P8 fast/meter/meter.cpp
       "exchange_->is_apart(*frame, arrival.now)" "false")
mutant(only_daemons_bound ATimeServerAtEachCoreIsEnoughForItsFarthestIngress P8 fast/lane/node_time.cpp "host.error = error;" "")
mutant(far_server_is_blind ATimeServerAcrossTheOceanHidesNoFloodOfTwiceTheLimit P8 fast/signal/common_clock.cpp
       "std::min(host.error, kAssumedHostError)" "host.error")
