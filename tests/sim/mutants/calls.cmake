# A call is applied whole or not at all.
mutant(call_applied_as_it_comes ACallWhosePublisherDiesBeforeItsEndIsInNoTotal P1 exact/ledger/ledger.cpp
       "return stream.gathered >= last;" "return true;")
mutant(partial_call_ends_at_other_topic APartialSubscriberWaitsForItsPartsBeyondAnothersTopic P1 exact/ledger/ledger.cpp
       "return stream.gathered >= last;" "return stream.gathered >= last || partial();")
mutant(call_summed_as_far_as_told WordThatAPartIsSavedHoldsForTheWholeCall P1 exact/ledger/ledger.cpp
       "end = end_of_call(stream, end);" "")
mutant(call_released_as_far_as_told WordThatAPartIsSavedHoldsForTheWholeCall P1 exact/ledger/ledger.cpp
       "note_saved(stream, end);" "")
mutant(image_has_no_calls WordThatAPartIsSavedHoldsForTheWholeCall P1 exact/ledger/image.cpp
       "stream.gathered = std::max(stream.gathered, number);" "")
mutant(sums_pause_within_call AWitnessThatAddsUpABacklogPausesOnlyBetweenCalls P1 exact/serving/sums_machine.cpp
       " && !goes_on) {" ") {")
mutant(feed_ends_within_call AWitnessThatAddsUpABacklogPausesOnlyBetweenCalls P1 exact/serving/server.cpp
       " && Update::open(update).value().header.rest() == 0" "")
edit(feed_ends_within_call exact/serving/sums_machine.cpp "!goes_on || added_ + 1 < feed.updates.size()" "true")
# A real thread may wake between two feeds, and the simulated one gets them together.
edit(feed_ends_within_call exact/serving/sums_machine.cpp "feeds_.pop_front();" "feeds_.pop_front(); return;")

# And it is saved all the same.
mutant(call_waits_for_window TheLargestCallsAreSavedThoughNoneFitsTheRoomForEarlyUpdates liveness
       exact/replica/send_window.cpp " && !is_within_call" "")
mutant(call_waits_for_room TheLargestCallsAreSavedThoughNoneFitsTheRoomForEarlyUpdates liveness exact/ledger/ledger.cpp
       " || is_in_turn(stream, number, frame)" "")
mutant(slow_call_given_up ACallThatTakesSecondsToCrossIsNotGivenUp liveness exact/repair/repair.cpp
       "if (stream->arrived() != repair.seen_through) {\n      const bool" "if (stream->through > repair.seen_through) {\n      const bool")
mutant(rest_of_repair_unasked WhoeverNeedsAPartAsksForTheRest liveness exact/ledger/ledger.cpp
       "header.id.number + header.rest(), std::nullopt" "header.id.number, std::nullopt")
mutant(rest_of_saved_call_unasked WhoeverNeedsAPartAsksForTheRest liveness exact/ledger/ledger.cpp
       "want(stream, last, std::nullopt, now);" "")

# A lone call leaves at once.
mutant(call_waits_for_tick ALoneCallWaitsForNoTickAndNoTurnOfTheDisks P10 exact/replica/publisher.cpp
       "early_.spend(1, now)" "false")
mutant(call_waits_for_sync ALoneCallWaitsForNoTickAndNoTurnOfTheDisks P10 exact/witness/witness_machine.cpp
       "log_.hasten();" "")
mutant(busy_calls_leave_early ManyCallsShareTheFramesOfTicks P10 exact/replica/publisher.cpp
       "std::max(calls, calls_in_tick_) <= kFewCalls" "true")
