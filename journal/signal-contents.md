# What a signal holds

## The problem

A signal must be small enough never to need pacing, and complete enough for 1.15 times the limit. All cuts together may
hide about 0.1 of the limit. The attacker chooses how many keys a tick has.

## Which entries

An ingress's *share* is the limit divided by the number of replicas. The figures are from `meter_benchmark`. The sum of
the cuts is the worst of the last second, as the meter reports it.

| Rule for a further frame | `kestrel`: frames, bytes, cuts | `low-limit`: frames, cuts |
| --- | --- | --- |
| Only for entries above half a share. Frames are filled down to 0.09 of a share. | 1.00, 1,258, 0.101 | 1.49, 0.45 |
| A second frame from 0.2 of a share. Filled down to 0.077. | 1.02, 1,355, 0.098 | 2.08, 0.34 |
| **A second frame from 0.125, and any further one from a half.** | 1.06, 1,409, 0.095 | not run |

The first rule would have reported Kestrel's ordinary load as weakened. We expected the second frame to help more. The
few largest ingresses have ten times the mean number of keys, and their cuts dominate the sum.

All replicas together send at most about 6,000 frames a tick. `carpet` needs 4.8 each.

## Repeats

The largest entries of the last three ticks are repeated. Repeating eight always would have added half to a small
signal. Only entries of at least 1% of the whole limit are repeated now: a flood made of smaller ones comes through so
many ingresses that a lost tick costs it next to nothing. They are a block of their own, so that they count once
whichever copy comes first.

## A spray

The first version added up every key of the tick in a hash table. Under `spray` on a loaded machine, sprayed replicas'
ticks ran 3 to 14 s late, with that table at the top of the profile: a late tick has more keys, and is later still. We
had assumed that 44,000 keys were cheap, which they are only while the table is in the cache.

Now the first 4,096 keys are added up, and the rest only queue and are weighed in one row of a count-min sketch. What
lies in a light bucket is left out, and the heaviest such bucket is added to the cut. A fixed table that keeps the
larger of two colliding keys was rejected on paper, because a flood's single packets would lose to a resident key one
at a time. A tick that is too long to be metered is not added up at all.

Making a signal at Kestrel took 43 µs with two comparison sorts, and 33 µs with a partition and the radix sort.

## Ending alerts under loss

The plan was to count a missing tick as the larger of its neighbours, for each key. That needs the last entry of every
ingress for every track. Two cheaper rules have the same effect. A list proves calm only up to the latest tick of the
slowest ingress that is not silent, so a gap holds the proof until the next tick shows whether the flood goes on. And
the measured loss is added to the margin within which a key counts as perhaps over.
