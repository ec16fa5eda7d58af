# Doubt is not calm

## The problem

A meter's rate is a lower bound, which is right for raising a flag. But the same figure ended alerts and backed the sure rate, unless a special case objected. Testers found six ways to lower a rate that no case knew of (bugs 16201, 16202 and 16205 to 16207, and 15005).
Where a case did object, the alert had no other way to end (16204, 6702).

## The options

| option | result |
| --- | --- |
| A second set of cells, with an upper bound for every key | Not built. It doubles the work of each record, and most losses have no amount to put there. |
| No thinning for a subject that is flagged | Not built. Its peak, and the flags of a replica that starts later, could then be too high. |
| Divide the rate by the weight of its ingresses' clocks | Not built. Their shares are stale or unnamed, so ordinary traffic could keep an alert for good. |
| Remember each trouble for the longest window | Not built. A gap makes a node blind, so one group's window of a minute would blind all limits for that long. |
| Judge ends by the sets of troubled ingresses in a list | Not built. Those are shown for a second or more, which is longer than many holds. |
| A loss is either bounded, or a dated doubt of its ingress | Chosen. |

## The design

A stage that gives up traffic does one of three things.

| what it knows | what it does | examples |
| --- | --- | --- |
| The amount, and whose it is | It keeps that beside the cells, for listed subjects only. | Thinning for a clock |
| A bound for any one key | It adds that to the shortfall. | Cuts, trickles, the sieve of a long window |
| Nothing | It doubts the ingress, at that date. | Silence, gaps, omitted or untimed counts, late sums, heavy loss |

`Doubts` keeps the last two for as long as the traffic would have stayed in a window. An alert ends as calm after a window and a hold with no doubt of its own ingresses. After as long a time of doubts with no sign of its flood, it ends with `lost_sight`.
So an ingress that dies ends its alerts as soon as it did before, but does not pass for calm.

An alert names few of its ingresses. The rest count as doubted only if some ingress has come to be doubted since the flood began. Otherwise one dead replica of 400 would mark every wide flood.

## The check

Every run of the simulator now fails if an alert ends as calm during its flood. Its floods are short, so `doubt_rules_test.cpp` adds long ones and long windows, under spells of gaps, cuts, unsure clocks and omitted counts. It also holds each miss against the sure rate.
The tests were written with the fix, and each rule has a mutant that takes it away.

## What it cost

A list has one more set of replicas and two times, and three of its sets are bitmaps once they pass 16. A meter names 24 lossy ingresses to the others, where it named 64. The flags' p99 was not measured.

## What is left

- A loss of under a fifth at an input is reported, but is no doubt.
- When counts begin to come late in the midst of a flood, a hold that is shorter than the delay can still end its alert as calm.
- Of two meters, the first to end an alert decides how it ends. So it may say `lost_sight` though the other had the proof.
