# The window.
mutant(loss_shrinks LossAloneHoldsNothingBackAtALargeIngress P10 replica/send_window.cpp
       "pace_.on_loss(now);" "pace_.on_lag(0, timers::kFeedback, now); pace_.on_lag(1, timers::kFeedback, now);")
mutant(lag_ignored AQueueShrinksTheWindowsUntilItStopsDropping P10 replica/pace.cpp
       "now >= settled_at_ ? lag : Duration{}" "Duration{}")
mutant(stamping_ignored AQueueShrinksTheWindowsUntilItStopsDropping P10 replica/pace.cpp
       "std::min(stamping_, std::ranges::min(delays_))" "Duration{}")
mutant(timeout_ignored ATimeoutShutsAndShrinksTheWindow P10 replica/send_window.cpp "pace_.on_overdue(now);" "")
mutant(windows_unbounded NothingThatComesBehindAHoleIsThrownAway P10 replica/send_window.cpp
       "bytes > share" "bytes > SIZE_MAX")
mutant(slowest_witness_paces OneThatFallsBehindHoldsNobodyUpAndCatchesUpWhileTheLoadLasts P10 replica/pace.cpp
       "lags[1] == Duration::max() ? lags[0] : lags[1]" "lag")
mutant(room_unused NothingIsHeldBackSoonAfterAPause P10 replica/pace.cpp "(is_answered ? growth : 0)" "0")
mutant(aggregators_ignored WindowsShrinkWhenNoAggregatorKeepsUp P10 witness/receipts.cpp "std::min(lag, slowest)" "0U")
