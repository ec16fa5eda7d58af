# Each mutant is the scripted tests linked with an edited copy of a source file, which takes the place of the library's
# own. Its test passes only if a checker then reports the named promise as broken.

add_library(mutant_scripts OBJECT EXCLUDE_FROM_ALL ../rules_test.cpp ../sums_rules_test.cpp ../window_rules_test.cpp ../signals_test.cpp)
tallycast_defaults(mutant_scripts)
target_link_libraries(mutant_scripts PUBLIC tallycast_simulator GTest::gtest_main)
# The same file is in the list of compile commands already.
set(CMAKE_EXPORT_COMPILE_COMMANDS OFF)
set_target_properties(mutant_scripts PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

add_custom_target(mutants)
add_test(NAME mutants.build COMMAND ${CMAKE_COMMAND} --build ${PROJECT_BINARY_DIR} --target mutants)
set_tests_properties(mutants.build PROPERTIES FIXTURES_SETUP mutants LABELS mutants RUN_SERIAL ON TIMEOUT 900)

function(edit name file old new)
  string(MAKE_C_IDENTIFIER ${name}_${file} stem)
  set(stem ${CMAKE_CURRENT_BINARY_DIR}/${stem})
  set(source ${PROJECT_SOURCE_DIR}/src/protocol/${file})
  file(CONFIGURE OUTPUT ${stem}.cmake @ONLY CONTENT [==[
set(source [[@source@]])
set(copy [[@stem@.cpp]])
set(old [=[@old@]=])
set(new [=[@new@]=])
include([[@CMAKE_CURRENT_SOURCE_DIR@/edit.cmake]])
]==])
  add_custom_command(OUTPUT ${stem}.cpp COMMAND ${CMAKE_COMMAND} -P ${stem}.cmake DEPENDS ${source} ${stem}.cmake)
  target_sources(mutant_${name} PRIVATE ${stem}.cpp)
endfunction()

function(mutant name test promise file old new)
  add_executable(mutant_${name} EXCLUDE_FROM_ALL)
  tallycast_defaults(mutant_${name})
  target_compile_options(mutant_${name} PRIVATE -O0 -w)
  target_link_libraries(mutant_${name} PRIVATE mutant_scripts)
  set_target_properties(mutant_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  edit(${name} ${file} "${old}" "${new}")
  add_dependencies(mutants mutant_${name})
  add_test(NAME mutants.${name} COMMAND mutant_${name} --gtest_filter=*Rules.${test}/*)
  set_tests_properties(mutants.${name} PROPERTIES FIXTURES_REQUIRED mutants LABELS mutants
                                                  PASS_REGULAR_EXPRESSION "exception with description \"${promise}: ")
endfunction()

mutant(no_deduplication ADoubledUpdateCountsOnce P1 state/ledger.cpp
       "if (header.id.number <= stream.through) {" "if (header.id.number <= stream.through) { merge(update);")

# Saving.
mutant(echo_acknowledges OneDiskSavesNothing P6 replica/send_window.cpp "saved_ < disks_.of_two()" "true")
mutant(one_receipt_acknowledges OneDiskSavesNothing P6 replica/send_window.cpp
       "saved_ < disks_.of_two()" "saved_ < std::max({disks_.of(0), disks_.of(1), disks_.of(2)})")
mutant(receipt_before_sync AnUpdateIsSavedOnlyOnceItIsSynced P5 witness/log.cpp "sync_ && !disk_->syncing()"
       "sync_ && !awaits_checkpoint_ && disk_->syncing()) { for (Stream* s : unsynced_) { if (std::exchange(s->on_disk, s->through) != s->through) { synced.push_back(s); } } } if (sync_ && !disk_->syncing()")

# A publisher's lives.
mutant(registers_on_one_disk ANewLifeWaitsForTheSavedEndOfTheLast P2 replica/registration.cpp
       "ends_[witness]) < 2" "ends_[witness]) < 1")
mutant(no_wait_for_predecessor ANewLifeWaitsForTheSavedEndOfTheLast P2 state/ledger.cpp
       "predecessor.through >= header.predecessor.number" "true")
mutant(superseded_life_goes_on ASupersededLifeGetsNoAcknowledgmentAndStops P2 replica/publisher.cpp
       "on_later_life(mark);" "")
edit(superseded_life_goes_on witness/receipts.cpp "receipt.marks.push_back(newest.at(newest.on_disk));"
     "for (const Stream* life : streams_->lives_of(publisher)) { receipt.marks.push_back(life->at(life->on_disk)); }")

# Freshness.
mutant(no_digest AReceiptThatCannotBeRebuiltProvesNothing P4 state/streams.cpp "digest != receipt.digest" "false")

# A witness's recovery.
mutant(recovers_with_one_other AWitnessRecoversOnlyWithAllThatBothOthersHave P5 witness/witness_machine.cpp
       "std::ranges::all_of(others()" "std::ranges::any_of(others()")
mutant(recovers_without_merging AWitnessRecoversOnlyWithAllThatBothOthersHave P5 witness/witness_machine.cpp
       "return other.merge && other.merge->target.covered();" "return other.merge.has_value();")
mutant(earlier_lives_unlearned ASupersededWitnessReceiptIsUncounted P6 witness/witness_machine.cpp
       "life_after(lives_.all()[self_], context_->random())" "life_after(Life{}, 0)")
mutant(life_answered_before_sync AWitnessLifeCountsOnlyOnceTheOthersHaveSyncedIt P6 witness/witness_machine.cpp
       "vector.witness.lives_on_disk[self_]" "vector.witness.lives[self_]")

# Receipts from a superseded witness life.
mutant(counted_receipt_stays ASupersededWitnessReceiptIsUncounted P6 replica/replica_machine.cpp
       "publisher_.forget(restarted);" "")
mutant(late_receipt_counts ASupersededWitnessReceiptInFlightIsIgnored P6 replica/replica_machine.cpp
       "return counts;" "return true;")
mutant(counted_proof_stays ASupersededWitnessProvesNoFreshness P4 replica/subscriber.cpp "proof_.forget(witness);" "")

# Dropping bodies.
mutant(trims_without_covering TwoWitnessesNeverEachDropWhatTheOtherLacks liveness witness/witness_machine.cpp
       "std::ranges::all_of(other.trim->target.needs(), on_disk)" "true")
mutant(trims_by_own_disk TwoWitnessesNeverEachDropWhatTheOtherLacks liveness witness/log.cpp
       "stream->on_disk = number;" "follower_->ledger.retained.release(*stream, stream->on_disk = number);")
mutant(any_snapshot_is_taken ASnapshotThatLacksWhatWasDroppedIsRefused P1 state/image.cpp
       "stream.dropped > reached(stream)" "false")

mutant(partial_passes_unsaved APartialSubscriberPassesOnlySavedUpdates P3 state/ledger.cpp
       "number <= stream.released" "true")

# Rollups.
mutant(rollup_on_any_vector ARollupAppliesOnlyOnTopOfItsFirstVector P1 sums/saved_vector.cpp
       "digest == head.digest && !behind" "digest == head.digest")
mutant(rollup_behind_replica ALateRollupTakesNothingBack P2 sums/saved_vector.cpp "own.number > span.to.number" "false")
edit(rollup_behind_replica sums/rolled_totals.cpp "vector_.advance(span.to);"
     "SavedVector next; for (UpdateId at : vector_.positions()) { if (at.life != span.to.life) { next.advance(at); } } next.advance(span.to); vector_ = next;")
mutant(rollup_ignores_other_streams ALaterCutThatLacksAnUpdateDoesNotCoverAnEarlierOne P1 sums/saved_vector.cpp
       "digest == head.digest && !behind" "!behind")
mutant(read_before_folding AReadOfOwnTotalsSeesWholeRollups P1 sums/rolled_totals.cpp
       "fold(segments_->index_of(variable, keys[index]), end());" "")
mutant(growth_wraps ATotalThatWrapsIsRightOnEveryBranch P1 aggregator/layer.cpp "wrapped_.insert(place);" "")
mutant(unsaved_in_sums SumsHoldOnlyWhatTwoDisksHave P1 aggregator/feeder.cpp
       "std::min(stream.through, stream.released)" "stream.through")
mutant(unsaved_in_new_totals UnsavedUpdatesAreTakenOutOfNewTotals P1 aggregator/feeder.cpp
       "{-counts.bytes, -counts.packets}" "{}")
mutant(any_rollup_catches_up ARestartedReplicaWaitsForAllThatWasSaved P5 sums/sums_taker.cpp
       "own_.proven >= started_" "own_.version > 0")
mutant(takeover_by_silence ASenderThatLagsIsReplacedThoughItIsNotSilent P3 aggregator/rota.cpp
       "&Other::proven).proven" "&Other::heard).heard")

# Reads.
mutant(age_from_arrival AnAnswerIsAsOldAsItsQuery P4 sums/reads.cpp "clock.earliest(standing.current_ns)"
       "now - Duration(standing.at_ns - standing.current_ns)")
mutant(any_first_answer ARestartedReplicasFirstAnswerIsNotFromAnAggregatorThatLags P5 sums/reads.cpp
       "answer.proven < shown_) {\n    return false;\n  }\n  bool covers = answer.proven >= started_;"
       "answer.proven < shown_ && last_) { return false; } bool covers = true;")
mutant(earlier_version_answers AnAnswerThatIsOvertakenIsNotGiven P2 sums/reads.cpp
       "answer.version >= last_->version" "true")
mutant(any_aggregator_answers AnotherAggregatorAnswersOnlyOnceItCoversTheLast P2 sums/reads.cpp
       "answer.proven >= last_->obtained" "(answer.source != 0 || answer.proven >= last_->obtained)")
mutant(later_proof_answers ALaterProofAloneDoesNotCoverTheLastAnswer P2 sums/reads.cpp
       "answer.version, answer.obtained}" "answer.version, answer.proven}")
mutant(own_totals_answer OwnTotalsAnswerOnlyOnceTheyCoverTheLast P2 sums/reads.cpp
       "if (keys.empty() || order_.admit(answer))" "if (true)")
mutant(lower_disk_proves WithAWitnessUnheardEitherOtherDiskMayHaveWhatIsSaved P4 aggregator/saved_proof.cpp
       "std::max(stream.disks.of(by_age[1])" "std::min(stream.disks.of(by_age[1])")
mutant(fresh_while_disks_stall AnswersAreStaleWhileStampedUpdatesWaitForTheDisks P4 aggregator/aggregator_machine.cpp
       "std::clamp(stamped, just_stale, proof_.proven())" "proof_.proven()")

# Signals.
mutant(signal_waits_for_saving ASignalLeavesWhileNothingIsSaved P8 shards/sharded_replica.cpp
       "signaller_->end_tick(" "if (machines_[0].publisher().accepting(now)) signaller_->end_tick(")
mutant(signal_needs_an_answer AFloodThroughADeafReplicaIsFlaggedAndItsAlertEnds P8 fast/link.cpp "{true, false}" "{true}")
mutant(one_way NobodyHasToNoticeADeadSwitch P8 fast/link.cpp "std::span(switches).first(count)"
       "std::span(switches).first(1)")
mutant(no_heads_repeated TheLargestEntriesOfLostTicksComeWithTheNext P8 fast/signaller.cpp "+ kTicksRepeated <= ticks_"
       "<= ticks_")
mutant(refused_counts_signalled ARefusedPublishIsInNoSignal P8 shards/sharded_replica.cpp "    return std::nullopt;\n  }\n  signaller_"
       "signaller_->add(variable, entries); return std::nullopt; } signaller_")

# The meter.
mutant(copies_count ASignalCountsOnceHoweverOftenItComes P8 rates/reception.cpp "if (is_new && " "if (")
mutant(runs_overlap TheTicksOfTwoRunsOfAReplicaNeverOverlap P8 rates/reception.cpp
       "(label.number), begin, end}" "(label.number), end_of(label, ingress.offset) - microseconds(label.span_us), end_of(label, ingress.offset)}")
mutant(ticks_overlap TicksDoNotOverlapWhenAClockIsEstimatedAnew P8 rates/reception.cpp
       "(label.number), begin, end}" "(label.number), end_of(label, ingress.offset) - microseconds(label.span_us), end_of(label, ingress.offset)}")
mutant(large_errors_slewed AClockThatWasMisjudgedDuringAFaultIsPutRightAtOnce P8 rates/reception.cpp "kMostSlewed = 5ms"
       "kMostSlewed = 20ms")
mutant(stalled_tick_spread TrafficThatLeavesAStalledIngressIsNotCountedTwice P8 rates/reception.cpp "running >= stalled" "false")
mutant(no_anchors ARecordingRaisesNothingAtARestartedNode P8 fast/link.cpp "std::min(clock.local(anchor), now)" "now")
mutant(blind_start_unreported ANodeThatStartsWithNoWitnessSaysThatItIsBlind P9 fast/lane.cpp
       "status.weaknesses.push_back({\"not_ready\"});" "")
mutant(old_rates_flag RatesThatWereHeldUpRaiseNoLateFlag P8 ../detector/detect/alert_book.cpp "is_over && is_news(peak, now)" "is_over")
edit(old_rates_flag rates/reception.cpp "is_new && is_usable(span, tick.end, arrival.now)" "is_new")
mutant(backlog_is_metered AMeterNeverWorksThroughABacklog P8 ../detector/detect/alert_book.cpp "is_over && is_news(peak, now)" "is_over")
edit(backlog_is_metered rates/reception.cpp "is_new && is_usable(span, tick.end, arrival.now)" "is_new")
mutant(gap_proves_calm AGapInItsSignalsDoesNotEndTheAlertOfAFloodThatGoesOn P8 rates/reception.cpp
       "std::max(ingress.latest_end, now - timers::kTooOld), now}" "now}")
mutant(loss_proves_nothing AlertsEndThoughSignalsAreLost P8 rates/reception.cpp "current_to == kNever ?" "current_to == kNever || lost_ > 0.5 ?")
mutant(silence_holds_alerts ASilentIngressIsReportedAndKeepsNoAlertAlive P8 rates/reception.cpp
       "> timers::kFastSilence) {" "> timers::kFastSilence) { current_to = std::min(current_to, ingress.latest_end);")
mutant(silence_unreported ASilentIngressIsReportedAndKeepsNoAlertAlive P9 rates/reception.cpp "!cluster_->replicas[index].retired &&" "false &&")
mutant(loss_unreported LossIsReported P9 rates/reception.cpp "lost_ += lost;" "")
mutant(cuts_unreported CutsThatCouldHideAFloodAreReported P9 rates/reception.cpp "review.shortfall += cut;" "")
mutant(lateness_unreported ADelayOfOver30MsIsReported P9 rates/reception.cpp "health.late.add(index);" "")
mutant(long_ticks_unreported ReplicasThatAreStoppedAgainAndAgainSaySo P9 rates/reception.cpp "ingress.stretched.worst(now)" "{}")

# Rates.
mutant(rises_sent_once ARiseIsRepeatedForLongerThanABurstOfLoss P8 fast/rate_sender.cpp "      repeat(rises, now);" "")

# Trouble never adds traffic.
mutant(hellos_never_back_off NoStallRaisesWhatANodeSends P10 sync/contact.cpp "is_unsure ? 0 : unanswered_" "0")
mutant(probes_never_back_off AnUnansweredPublisherOnlyProbes P10 replica/send_window.cpp "std::max(probes_, 2U)" "2")
mutant(all_take_saved OnlyPublishersGetSaved P10 sync/interest.cpp "role_of(context.self) != Role::kReplica" "false")
mutant(saved_only_once AWindowThatLostItsReceiptsOpensWithoutAsking P10 witness/receipts.cpp "!named_[one]" "false")
mutant(lost_echo_resends ALostEchoAloneCausesNoResend P10 replica/send_window.cpp "!update.is_fetched() &&" "false &&")
mutant(stall_hurries_rollups RollupsHurryForEmptyTicksAndNotForAStall P10 aggregator/rollup_maker.cpp
       "says_empty && situation.holding.empty()" "true")

# The window.
mutant(loss_shrinks LossAloneHoldsNothingBackAtALargeIngress P10 replica/send_window.cpp
       "pace_.on_loss(now);" "pace_.on_lag(0, timers::kFeedback, now); pace_.on_lag(1, timers::kFeedback, now);")
mutant(lag_ignored AQueueShrinksTheWindowsUntilItStopsDropping P10 replica/pace.cpp
       "now >= settled_at_ ? lag : Duration{}" "Duration{}")
mutant(stamping_ignored AQueueShrinksTheWindowsUntilItStopsDropping P10 replica/pace.cpp
       "std::min(stamping_, std::ranges::min(delays_))" "Duration{}")
mutant(timeout_ignored ATimeoutShutsAndShrinksTheWindow P10 replica/send_window.cpp "pace_.on_overdue(now);" "")
mutant(windows_unbounded NothingThatComesBehindAHoleIsThrownAway P10 replica/send_window.cpp
       "kEarlyOverhead > share" "kEarlyOverhead > SIZE_MAX")
mutant(slowest_witness_paces OneThatFallsBehindHoldsNobodyUpAndCatchesUpWhileTheLoadLasts P10 replica/pace.cpp
       "lags[1] == Duration::max() ? lags[0] : lags[1]" "lag")
mutant(room_unused NothingIsHeldBackSoonAfterAPause P10 replica/pace.cpp "(is_answered ? growth : 0)" "0")
mutant(aggregators_ignored WindowsShrinkWhenNoAggregatorKeepsUp P10 witness/receipts.cpp "std::min(lag, slowest)" "0U")
