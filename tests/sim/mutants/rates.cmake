# Rates.
mutant(rises_sent_once ARiseIsRepeatedForLongerThanABurstOfLoss P8 fast/lane/rate_sender.cpp "      repeat(rises, now);" "")

# Trouble never adds traffic.
mutant(hellos_never_back_off NoStallRaisesWhatANodeSends P10 fabric/link/contact.cpp "is_unsure ? 0 : unanswered_" "0")
mutant(probes_never_back_off AnUnansweredPublisherOnlyProbes P10 exact/replica/send_window.cpp "std::max(probes_, 2U)" "2")
mutant(all_blocks_to_all APublisherGetsOnlyTheDigestsOfItsBlock P10 fabric/link/interest.cpp
       "interest == Interest::kDigestsOnly" "false")
mutant(digest_only_once AWindowThatLostItsReceiptsOpensWithoutAsking P10 exact/witness/digests.cpp "member.stamps.size() > 1"
       "false")
mutant(stamps_told_once ALostDigestAloneCausesNoResend P10 exact/witness/digests.cpp "writer.add(seen);"
       "if (!seen.is_told) writer.add(seen);")
mutant(missed_stamps_resend StampsThatNoDigestRepeatsAreFetched P10 exact/replica/send_window.cpp "!update.is_fetched() &&"
       "false &&")
mutant(stall_hurries_rollups RollupsHurryForEmptyTicksAndNotForAStall P10 exact/serving/rollup_maker.cpp
       "says_empty && situation.holding.empty()" "true")

# Few copies of a rise are enough.
mutant(loss_unnoticed AReplicaThatLosesAnAnswerGetsEveryRepeat P8 fast/lane/link.cpp "source.lost = now;" "")
mutant(no_last_repeat TheLastRepeatReachesAReplicaThatHasLostNothingBefore P8 fast/lane/rate_sender.cpp "{true, false}" "{false}")
mutant(only_its_pair AReplicaWhoseTwoSwitchesDieTurnsToTheOthers P8 fast/lane/link.cpp "prompt < kWays;" "used < kWays;")
mutant(rise_passed_once AChanceLossOnEachPathDelaysNoFlag P8 fast/lane/relay.cpp "if (kind == Kind::kRates)" "if (false)")
