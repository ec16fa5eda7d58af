mutant(eras_spread_by_beats OfTwoErasOneIsEverybodysSoonAfterAnOutage P8 fast/lane/relay.cpp "welcome_all(from, now, remeasure);" "")
mutant(steps_spread_by_beats ASettledNodePassesAStepOnToItsOtherSwitch P8 fast/lane/node_time.cpp
       "has_stepped_ || puts_right(held.line, taken.line)" "false")
mutant(young_steps_spread_by_beats AYoungNodePassesAStepOnToItsOtherSwitch P8 fast/lane/node_time.cpp
       "puts_right(held.line, taken.line)" "false")
