# 20806. Where the rules only police, the first unban fails without waiting for the actors

Status: fixed

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "promise", and it needs a busy host or a short pause.
It breaks "When an order is safe" in docs/responses.md, by which the command fails only for a node that lacks the order. Nothing is lost, since the order is in force.

## How it showed

The rules police a group, and name no script, pipe or JSON file. The cluster's first `unban` exited with 1, and said that a healthy actor "has not answered, and may keep the ban".
That came once with no fault, on a busy machine. With one actor paused for 0.3 s it came in 5 of 5 clusters, after about 50 ms, and once it also named an actor that was not paused.
A second unban was confirmed. With a JSON file in the rules, the same pause failed none of 5.

## Cause

It was read in the code. Actors that only watch do not call each other until there is an order.
`Actions::Actor::spread` stops waiting for any actor that it has not heard lately, so it gives up on all that have not answered by the time that the witnesses have saved the order.
An actor that is farther away than two witnesses should meet this every time, which was not tried.

## Fix

The crew now wakes whenever an actor goes from having no work to having some, be it through new rules or through an order. Silence from before then no longer counts against another actor.

## Test

`Orders.TheFirstOrderWaitsForActorsThatHadNoCauseToCall`. The tester's script passes.
