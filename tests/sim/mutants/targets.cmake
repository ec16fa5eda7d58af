# Subjects that are not keys.
mutant(targets_share_keys TheWeakestFloodOnAHostIsFlaggedAndItsBusyNeighboursAreNot P8 fast/ingress/target_signaller.cpp
       "lend(target, slots)" "lend(target, slots) / 2")
mutant(dropped_targets_unsaid AScanHidesNoFloodAndIsReportedOnlyIfItCould P9 fast/ingress/target_signaller.cpp
       "adder_.take_overflow()" "false")
mutant(other_limits_unsaid AnIngressWithOtherLimitsOrNoneIsReported P9 fast/meter/target_meter.cpp
       "signal.sums_digest != table_->digest()" "false")
mutant(window_outlasts_flood OnlyAHostsOwnEvidenceOfASecondsTrafficProvesABan P11 ../detector/alerts/alert_book.cpp
       "std::min(peak.at, active.last_over)" "peak.at")
