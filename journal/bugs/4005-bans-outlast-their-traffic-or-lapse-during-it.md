# 4005. Bans outlast their traffic, or lapse during it

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

Bans lasted about 6 s after their traffic, where the rules give 2. One of the three that were traced has no explanation. In script 906 a ban lapsed for 5 s of its flood.

## What is known

The two late ends that spanned restarts fit the 3 s by which a dead actor's wish outlasts its linger. That is the rest of bug 3037, whose script shows it. A stalled actor has the same effect, which may be the third case, but that was not traced.
In script 906 the actor was behind for longer than the linger, and so had no proof that the flood went on, as in bug 4011.

## Test

It has none of its own. Its known causes are those of bugs 3037 and 4011, whose files name their tests. No test shows the ban that has no explanation.

## Since bans are leases

Both known causes are gone with bugs 3037 and 4011. The seeded test `Bans.UnderRandomRulesFloodsOrdersAndFaultsTheRoutesAreThoseOfTheModel` holds each end against a model, under faults. The third late ban was never explained, and the code that made it is deleted. See [bans as leases](../bans-as-leases.md).
