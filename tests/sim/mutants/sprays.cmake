# What a spray or a full host costs a tick.
mutant(adds_weighed_alone ManySmallAddsToOneKeyAreAFloodAmongLargerAddsToMany P8 fast/ingress/sieve.cpp "shift)] +=" "shift)] =")
