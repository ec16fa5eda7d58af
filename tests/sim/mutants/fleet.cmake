# Trouble does not multiply datagrams.
mutant(all_neighbours_fetch ThePagesThatALeafLosesAreFetchedAboutOnce P10 exact/sums/page_sources.cpp "std::bit_width(turn)" "0")
mutant(pages_not_passed_on ThePagesThatALeafLosesAreFetchedAboutOnce P10 exact/sums/page_sources.cpp
       "context_->network.send(*hub, page.bytes());" "")
mutant(one_neighbour_fetches NeighboursTakeOverFromThoseThatAreDead P10 exact/sums/page_sources.cpp "std::bit_width(turn)"
       "1000 * turn")
mutant(rates_from_all_switches AReplicaThatMissesASwitchTakesRatesFromOnlyOneMore P10 fast/lane/link.cpp "needs_all ? all"
       "needs_all || !is_sound_ ? all")
mutant(idle_switch_is_lossy AnswersThatAreOnlyLateBringNoRepeats P10 fast/lane/link.cpp "spare.asked = now;" "")
mutant(first_answer_is_a_loss AnswersThatAreOnlyLateBringNoRepeats P10 fast/lane/link.cpp "source.asked != kLongAgo" "true")
mutant(leaves_pass_copies ALeafPassesEachRepeatOnceForAllMetersAndSwitches P10 fast/lane/relay.cpp "is_copy && upstream_" "false")

# A meter does without a copy of a signal only while another meter has it.
mutant(last_switch_halves AnyMeterAndAnySwitchOfALargeClusterMayDieAtOnce P8 fast/lane/halves.cpp "!is_of_both && " "")
mutant(lone_meter_halved TheLastMeterOfALargeClusterGetsBothCopies P8 fast/lane/halves.cpp "all_of(meters_, agrees)" "all_of(std::array{*spared_}, agrees)")
mutant(only_copy_halved SignalsThatHaveOnlyOneWayGoToEveryMeter P8 fast/lane/halves.cpp "agrees(replica) && " "")

# A host that is behind does no more work for it.
mutant(pages_trickle_on ALeafGathersPagesThatAQueueHasTakenApart P10 fabric/switch/multicast.cpp "? role_of(context_->self) == Role::kLeaf" "? false")
mutant(trouble_keeps_awake AReplicaThatCannotCatchUpStillSleepsThroughMostOfEachTick P10 nodes/ticker.cpp "!wake_ups_.allow(now)" "false")
mutant(pause_is_a_queue OnlyALastingQueueOnTheWayToAllSwitchesCostsAReplicaItsRealTime P10 fast/lane/link.cpp "asked - kLastingQueue >="
       "asked >=")
mutant(stall_is_a_queue AStallWhileHellosAreFrequentCostsNoRealTime P10 fast/lane/link.cpp "asked - kLastingQueue >=" "asked >")
mutant(long_paths_always_probed ALongPathIsProbedOnlyWhileItMayBeAQueue P10 fast/lane/node_time.cpp "< kQueueLasts" "< 9 * kQueueLasts")
mutant(never_wary ALeafLeavesOneThatKeepsPausingOnceAndThenOnlyIfItDies P10 fabric/link/leaf_choice.cpp "now + kWariness" "now - kWariness")
mutant(gives_way_on_a_full_host AReplicaWhoseTicksWaitForACoreKeepsRealTimeBehindAQueue P10 nodes/ticker.cpp
       "!gives_way() && now" "false && now")
