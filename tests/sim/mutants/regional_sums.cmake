# Each region judges the world's sum.
mutant(sums_are_added ARegionCountsOnceThoughTwoMetersSendItAndFramesAreDoubledLateOrLost P8 fast/meter/tally.cpp
       "most_of(row.heard[bin], row.told[bin])" "row.heard[bin]")
mutant(told_sums_count_again SignalsThatComeAfterAnotherMetersSumOfThemCountOnce P8 fast/meter/tally.cpp "row->is_told != 0 &&" "false &&")
mutant(regions_are_one TheWeakestFloodIsFlaggedThoughItsBinsCome200MsApart P8 fast/meter/reception.cpp "region += signal.region" "region = 0")
mutant(counts_where_heard AReplicaThatTwoRegionsHearCountsUnderItsHome P8 fast/meter/reception.cpp "region += signal.region"
       "region = map_.own()")
mutant(detours_mix AFloodIsAddedUpThoughOneOfItsIngressesUsesAnotherRegionsCore P8 fast/meter/reception.cpp ".region = label.detour" ".region = 0")
mutant(split_unreported ReplicasThatAreSplitBetweenTwoMetersAreReported P9 fast/meter/exchange.cpp
       ".health = std::move(coverage->health)," "")
mutant(sums_sent_once ALaterFrameRepairsLostOnes P8 fast/meter/tally.cpp "return row == nullptr || row->sweeps-- == 1;"
       "if (row != nullptr && row->growth == 0 && row->is_due != 0) { row->is_due = 0; due_.pop_back(); } return row == nullptr || --row->sweeps == 0;")
mutant(far_clocks_are_sure UnsureClocksFlagNoCrowdThatMovesBetweenRegions P8 fast/meter/reception.cpp "label.is_whole ? Duration{}" "true ? Duration{}")
mutant(clock_classes_mix AnUnsureClockThinsOnlyItsOwnSmallCounts P8 fast/meter/reception.cpp "std::min(label.clock_class, ClockClass::kLost)"
       "ClockClass::kLost")
mutant(far_cuts_unreported TheCutsOfAllRegionsAddUpInTheSureRate P9 fast/meter/meter.cpp "Trickles::kCutPart *" "0 *")
mutant(cut_ignores_share NoMoreStaysInOtherRegionsThanTheListsState P9 fast/meter/trickles.cpp "weigh(slice, piece.region_share)" "weigh(slice, 1)")
mutant(far_is_late AFarRegionIsNotWeakForBeingFar P9 fast/meter/standings.cpp "age - (*map_)[arrival.region].path" "age")
mutant(far_spans_run_to_now FarCountsWithIntervalsProveAFloodAndNoCrowd P8 fast/meter/evidence.cpp "far_end_ < end_bin_" "false")
mutant(sums_in_any_order ACarpetCrossesWithinABoundAndItsLargestFloodsFirst P8 fast/meter/tally.cpp "waiting.rank = waiting.favour *" "waiting.rank = waited; (void)waiting.favour,")
mutant(new_meter_is_not_told AStandInThatHasJustRestartedGivesTheFloodsThatPassedWhileItWasDown P8 fast/meter/meter.cpp
       "standings_->take_newcomer()" "false")
mutant(rest_is_calm TheFloodsOfACarpetTakeTurnsAndEachHasOneAlertForAsLongAsItLasts P10 fast/meter/judge.cpp
       "presume_over(subject, listed, now);" "")
mutant(turns_differ TheFloodsOfACarpetTakeTurnsAndEachHasOneAlertForAsLongAsItLasts P10 fast/meter/sector.cpp
       "picked, run.piece.slice.first_bin" "picked, run.piece.slice.first_bin + (6 * run.ingress)")
mutant(resent_ticks_in_order FloodsThatALostCoreTookWithItAreLateAndNotMissed P8 fast/meter/reception.cpp "std::min(ingress.first, number)" "ingress.first")
