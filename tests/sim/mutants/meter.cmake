# The meter.
mutant(copies_count ASignalCountsOnceHoweverOftenItComes P8 fast/meter/reception.cpp "is_new = !frames[label.frame]" "is_new = true")
mutant(runs_overlap TheTicksOfTwoRunsOfAReplicaNeverOverlap P8 fast/meter/reception.cpp "kMostOverlap = 1500us" "kMostOverlap = 1s")
mutant(dates_ignored TrafficUnderTheLimitIsNeverFlaggedAsItMoves P8 fast/meter/cells.cpp "const float first = batch.firsts[record];"
       "const float first = batch.first_twos[record];")
mutant(one_page_only TheWeakestFloodIsFlaggedWheneverItBegins P8 fast/meter/cells.cpp "first == last ?" "true ?")
mutant(short_memory AFloodIsFlaggedThoughHalfOfItsSignalsComeHalfASecondLate P8 fast/meter/sector.cpp "offset_ - round.oldest -" "offset_ -")
mutant(rise_waits TheWeakestFloodIsFlaggedWheneverItBegins P8 fast/meter/judge.cpp "!was_over && sight.fullest.share > limit()" "false")
mutant(gap_keeps_sure_rate NoRateIsCalledSureAfterAGapThatHidAFlood P9 ../detector/alerts/outlook.cpp
       "if (health.longest_gap > Duration{}) {" "if (false) {")
mutant(short_stop_unreported AStopOf25MsDuringAFloodIsReported P9 fast/meter/reception.cpp "kLateTick = 25ms" "kLateTick = 1s")
mutant(blind_start_unreported ANodeThatStartsWithNoWitnessSaysThatItIsBlind P9 fast/lane/lane.cpp
       "status.weaknesses.push_back({\"not_ready\"});" "")
mutant(old_rates_flag RatesThatWereHeldUpRaiseNoLateFlag P8 ../detector/alerts/flags.cpp "is_flood && is_news(peak, now)" "is_flood")
edit(old_rates_flag fast/lane/lane.cpp "now - *dated > timers::kTooOld" "false")
mutant(backlog_is_metered AMeterNeverWorksThroughABacklog P8 ../detector/alerts/flags.cpp "is_flood && is_news(peak, now)" "is_flood")
edit(backlog_is_metered fast/meter/reception.cpp "age + error <= timers::too_old_after(path) &&" "")
mutant(any_queue_is_path AStandingQueueToANewNodeRaisesNoLateFlag P8 fast/signal/peer_clock.cpp "kLongestPath = 300ms" "kLongestPath = 1h")
mutant(rates_trust_clock AStandingQueueToANewNodeRaisesNoLateFlag P8 fast/rates/frames.cpp "peak.at - error" "peak.at")
mutant(signals_trust_clock AStandingQueueFromANewNodeRaisesNoLateFlag P8 fast/meter/reception.cpp "age, arrival.common.error, path_of" "age, {}, path_of")
mutant(gap_proves_calm AGapInItsSignalsDoesNotEndTheAlertOfAFloodThatGoesOn P8 fast/meter/reception.cpp
       "std::max(ingress.latest_end, now - timers::kTooOld), now}" "now}")
mutant(loss_proves_nothing AlertsEndThoughSignalsAreLost P8 fast/meter/reception.cpp "  review_loss(reviews, now);"
       "double lost = 0; for (auto& one : ingresses_) { lost += one.lost; } if (lost > 0.5) { reviews[0].current_to.reset(); } review_loss(reviews, now);")
mutant(silence_holds_alerts ASilentIngressIsReportedAndKeepsNoAlertAlive P8 fast/meter/reception.cpp
       "if (is_silent) {" "if (is_silent) { review.current_to = std::min(review.current_to.value_or(kNever), ingress.latest_end);")
mutant(silence_unreported ASilentIngressIsReportedAndKeepsNoAlertAlive P9 fast/meter/reception.cpp "if (is_lost &&" "if (false &&")
mutant(loss_unreported LossIsReported P9 fast/meter/reception.cpp "ingress.lost += lost;" "")
edit(loss_unreported fast/meter/reception.cpp "recent_.lost += lost;" "")
mutant(steady_loss_unreported SteadyLossIsReportedThoughItHasNoBurst P9 fast/meter/reception.cpp "ingress.lost += lost;" "")
mutant(cuts_unreported CutsThatCouldHideAFloodAreReported P9 fast/meter/reception.cpp "review.shortfall += cut;" "")
mutant(lateness_unreported ADelayOfOver30MsIsReported P9 fast/meter/reception.cpp "health.late.add(index);" "")
mutant(stops_unreported ReplicasThatAreStoppedAgainAndAgainSaySo P9 fast/meter/reception.cpp "ingress.late.worst(now)" "{}")
mutant(intervals_are_moments TrafficThatLeavesAStalledIngressIsNotCountedTwice P8 fast/meter/evidence.cpp
       "end_bin - std::max<std::int64_t>(slice.interval_bins, 1)" "end_bin - 1")
mutant(collected_at_ticks UnmarkedCountsKeepBothMargins P8 nodes/ticker.cpp "host_->has_undated() ?" "false ?")
mutant(long_stop_unreported NoRateIsCalledSureAfterAStopThatHidAFlood P9 fast/meter/reception.cpp "timers::kTooOld - timers::kRound" "1h")

# Doubt is never taken for calm.
mutant(doubt_is_calm AGapStaysInALongWindow P8 ../detector/alerts/alert_book.cpp "heard_to >= std::max(quiet_from, calm.doubted_to)" "heard_to >= quiet_from")
mutant(gap_leaves_window AGapStaysInALongWindow P9 fast/meter/doubts.cpp "age < longest" "false")
mutant(cuts_leave_window ASpellOfCutsStaysInALongWindow P9 fast/meter/doubts.cpp "return static_cast<float>(most);" "return shortfall;")
mutant(doubt_keeps_alerts AnAlertLosesSightOfAFloodWhoseIngressesStayUnheard P8 ../detector/alerts/alert_book.cpp "return doubt_lasts ?" "return false ?")
mutant(any_doubt_counts AnAlertNeedsProofOnlyFromItsOwnIngresses P8 ../detector/alerts/alert_book.cpp "> kMinorCarriers" ">= 0")
mutant(thinned_is_calm AnUnsureClockEndsNoAlertBeforeItsFloodAndKeepsNoneAfterIt P8 fast/meter/sector.cpp "judge_.listing().subjects().contains(subject)" "false")
mutant(paths_age_counts CountsThatTheirIngressTookInTimeAreFlaggedInEveryRegion P8 fast/meter/reception.cpp "timers::too_old_after(path)" "timers::kTooOld")
mutant(late_sums_unsaid SumsThatComeTooLateToCountAreReported P9 fast/meter/meter.cpp "standings_->discard(arrival);" "")
mutant(keeper_unsaid SumsThatAreThinnedForAnotherKeeperAreReported P9 fast/meter/meter.cpp "standings_->note_apart(arrival);" "")
mutant(idle_meter_is_mute ARegionWithNoIngressIsHeard P9 fast/meter/exchange.cpp "common_.basis != ClockBasis::kNone &&" "false &&")
