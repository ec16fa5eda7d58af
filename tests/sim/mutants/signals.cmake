# Signals.
mutant(signal_needs_an_answer AFloodThroughADeafReplicaIsFlaggedAndItsAlertEnds P8 fast/link.cpp "{true, false}" "{true}")
mutant(one_way NobodyHasToNoticeADeadSwitch P8 fast/link.cpp "std::span(switches).first(count)"
       "std::span(switches).first(1)")
mutant(no_heads_repeated TheLargestEntriesOfLostTicksComeWithTheNext P8 fast/signaller.cpp "+ kTicksRepeated >= tick;"
       ">= tick;")
