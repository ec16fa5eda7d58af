# Maps in the benchmark and the simulator

## The problem

A scenario had one delay for every hop, so nothing could say how far a flag is behind light on a real backbone.

## Choices

| question | choice | what else was weighed |
| --- | --- | --- |
| Where is a delay made? | At the receiver, which asks one pure function, `Atlas::way`, for each train. The simulator asks the same one. | A relay process would put its own queue in every figure. `netem` needs root and a class for each pair of 400 nodes. Neither was built. |
| When does a cut begin? | Each node has the schedule, and judges a datagram by its time of sending. | An order from the run, as for other faults, reaches 400 processes milliseconds apart, and cannot lose what is in flight. |
| How far is an ingress from itself? | No distance. | Twice its delay to the core would flatter a flood with one ingress by up to 30 ms. |
| What does a cut excuse? | Only ingresses whose counts it overlaps, from the flood's start until a tick and the flight after its end. There is no grace after the heal. | |
| What is checked after a cut that never heals? | The totals of the side that has two witnesses. | |

The judge is tested with spoilt runs in `tests/unit/bench/map_test.cpp`. In one, the subscriber that is furthest behind light is not the last to flag.

## Late ticks under a delay

A delay alone had made some ticks 17 to 21 ms late, and the same delay outside the program had not. The test's `Impairer` has one lock, which the fast thread shared with the first thread, so a first thread that lost its core held up the tick.
That lock now passes on the waiter's priority. No datagram's fate or time changed. This cause was read in the code, and not traced.

The delay was later [made cheaper](world-at-full-load.md).

## What is left

- A switch has neighbours at no distance, so it wakes once as a far datagram reaches its socket, and again when that is due. A replica wakes twice for a rise if it is nearer to its core than its next tick.
- The simulator does not yet hold a cut region to its flags, or report times over light. The product knows no regions, so it could not pass.

## The first run

`world-faults` with two replicas in each region, 100,000 prefixes and 50 a tick, ran once on a busy machine in a build at `-O1`. Totals were exact, with no false flag or false fresh answer. It missed 2 of 766 floods, both as the cut began, and reported that.
Flags were 96 ms over light at the median and 240 at the p99, and took 252 ms in a flood's own region.
