# Subjects that are not keys.
mutant(targets_known_by_hash TheWeakestFloodOnAHostIsFlaggedAndItsBusyNeighboursAreNot P8 targets/target_signaller.cpp
       "tick_.targets[found - 1] == target" "true")
mutant(dropped_targets_unsaid AScanHidesNoFloodAndIsReportedOnlyIfItCould P9 targets/target_signaller.cpp
       "adder_.take_overflow()" "false")
mutant(other_limits_unsaid AnIngressWithOtherLimitsOrNoneIsReported P9 targets/target_meter.cpp
       "signal.sums_digest != table_->digest()" "false")
mutant(window_outlasts_flood OnlyAHostsOwnEvidenceOfASecondsTrafficProvesABan P11 ../detector/detect/alert_book.cpp
       "std::min(peak.at, active.last_over)" "peak.at")
