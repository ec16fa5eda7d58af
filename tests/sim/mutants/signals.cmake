# Signals.
mutant(signal_needs_an_answer AFloodThroughADeafReplicaIsFlaggedAndItsAlertEnds P8 fast/lane/ways.cpp "{ways_.switches, ways_.count,"
       "{ways_.switches, hears_a_switch(now) ? ways_.count : 0,")
mutant(one_way NobodyHasToNoticeADeadSwitch P8 fast/lane/ways.cpp "std::span(switches).first(count)"
       "std::span(switches).first(1)")
mutant(no_heads_repeated TheLargestEntriesOfLostTicksComeWithTheNext P8 fast/ingress/signaller.cpp "+ kTicksRepeated >= tick;"
       ">= tick;")
