# One stream for each life, and the number of topics

## The problem

The starting design numbered updates for each publisher, life and topic. A vector then has an entry for each of those.
With 16 replicas and 262,144 topics that is up to 4 million entries, so receipts must be differences, differences must be
numbered, and a lost receipt needs a repair protocol of its own. At 1% loss that protocol would run all the time.

## What we chose

A life numbers its updates across all topics. A vector has one entry for each life, however many topics there are, and a
whole vector fits in one receipt: the low 16 bits of each publisher's number, and a 64-bit digest that confirms the
reader's reconstruction. Receipts stand alone, so the rule about numbering them has nothing left to protect. The digest
takes its place, and the simulator's mutation test removes that instead.

We did not build the per-topic version to compare. The case for this one is the code that it removes.

## What it cost

A partial subscriber now sees holes that are not losses. Publishers send a manifest of each tick's topics to explain them.
Our first idea was to let the subscriber step over any update that the manifest calls foreign. That breaks exactly-once:
if update 7 is foreign and lost with its publisher, the partial subscriber applies 8, and no full subscriber ever can.
So it steps over an update only once that is saved, and otherwise fetches the body. It therefore trails by the time to
save. The alternatives were a back pointer for each topic, which brings sparse vectors back, and sending it everything.

A loss on one topic also holds up the publisher's other topics until it is repaired.

## The number of topics

A tick costs at least one frame for each topic that it touches, and a frame has 123 bytes of headers and signature.
Nothing else in this design gains from more topics, so one is best unless somebody subscribes to part of a variable.
`up` defaults to one. The benchmark takes one for each 400 prefixes in a mean tick, which is about what fills a frame:
at 1,000 prefixes, two topics make 3.6 frames a tick. With 262,144 topics nearly every entry travels alone, at about 30
times the bytes.
