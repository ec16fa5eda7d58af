# Signals.
mutant(signal_needs_an_answer AFloodThroughADeafReplicaIsFlaggedAndItsAlertEnds P8 fast/lane/link.cpp "{3, 2, 1, 0}" "{3, 2, 1}")
mutant(one_way NobodyHasToNoticeADeadSwitch P8 fast/lane/link.cpp "std::span(switches).first(count)"
       "std::span(switches).first(1)")
mutant(no_heads_repeated TheLargestEntriesOfLostTicksComeWithTheNext P8 fast/ingress/signaller.cpp "+ kTicksRepeated >= tick;"
       ">= tick;")
