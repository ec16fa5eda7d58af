mutant(eras_spread_by_beats OfTwoErasOneIsEverybodysSoonAfterAnOutage P8 fast/relay.cpp "is_news && node" "false && node")
mutant(steps_spread_by_beats TheTimeIsPutRightSoonAfterJitterThatHasLastedSinceTheStart P8 fast/link.cpp
       "has_stepped_ || puts_right(held.line, taken.line)" "false")
edit(steps_spread_by_beats fast/relay.cpp "is_news && node" "false && node")
mutant(young_steps_spread_by_beats TheTimeIsPutRightSoonAfterJitterThatHasLastedSinceTheStart P8 fast/link.cpp
       "puts_right(held.line, taken.line)" "false")
# The frequent Hellos of a node in doubt would make up for these.
foreach(name steps_spread_by_beats young_steps_spread_by_beats)
  edit(${name} fast/link.cpp "is_doubtful ?" "false ?")
endforeach()
