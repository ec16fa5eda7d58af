# The exact lane between regions.
mutant(far_stamps_forgotten NoAnswerIsFreshThatLacksWhatAFarSwitchHasStamped P4 exact/repair/proof.cpp "now - link_->horizon()"
       "now")
mutant(lone_witnesses_unpaced DistanceAndALittleLossAreNoTrouble P10 exact/witness/digests.cpp
       "sent + timers::kLoneDigests" "sent")
mutant(far_peers_hurried DistanceAndALittleLossAreNoTrouble P10 exact/repair/repair_window.cpp
       "request.sent + distance + (distance / 4)" "request.sent")
mutant(dead_switch_probed ASwitchsDeathCostsLessThanAnotherJourney P10 exact/replica/send_window.cpp "watch_switch(now);" "")
mutant(never_abroad ARegionThatLosesItsCoreTurnsToTheNearestAndReturns P10 fabric/link/switch_link.cpp
       "reach_.widen(" "false && reach_.widen(")
