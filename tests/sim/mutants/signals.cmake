# Signals.
mutant(signal_needs_an_answer AFloodThroughADeafReplicaIsFlaggedAndItsAlertEnds P8 fast/link.cpp "{true, false}" "{true}")
mutant(one_way NobodyHasToNoticeADeadSwitch P8 fast/link.cpp "std::span(switches).first(count)"
       "std::span(switches).first(1)")
mutant(no_heads_repeated TheLargestEntriesOfLostTicksComeWithTheNext P8 fast/signaller.cpp "+ kTicksRepeated >= tick;"
       ">= tick;")

# A signal goes with the updates only while its other copy is safe.
mutant(spare_only_copy UpdatesThatAreStuckAtTheLastSwitchHoldUpNoSignal P8 fast/link.cpp "ways.count == kWays && " "")
mutant(spare_beside_dead UpdatesThatAreStuckAtTheLastSwitchHoldUpNoSignal P8 fast/link.cpp "if (is_sound_ && " "if (")
mutant(spare_in_crowd UpdatesThatAreStuckAtTheLastSwitchHoldUpNoSignal P8 fast/link.cpp " && now >= crowded_until_" "")
