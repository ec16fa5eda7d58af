# What a spray or a full host costs a tick.
mutant(adds_weighed_alone ManySmallAddsToOneKeyAreAFloodAmongLargerAddsToMany P8 fast/ingress/sieve.cpp ") += weights" ") = weights")
mutant(overload_unnamed AReplicaWhoseTicksKeepEndingLateNamesItsOwnHostFirst P9 nodes/ticker.cpp "(last_was_late_ ||" "(false ||")
