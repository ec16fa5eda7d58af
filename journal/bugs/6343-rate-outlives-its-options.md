# 6343. A rate holds for good after its router has stopped stating it

Status: fixed

## Found by

The model that fixed IPFIX and NetFlow, in a unit test.

## How it showed

A router stopped sampling with no restart, and sent no more options. Each of its packets went on counting as 1,000.

## Cause

Only a restart or a new statement ended a rate.

## Fix

A rate that was repeated for at least a minute ends after five times its longest pause, both in time and in datagrams that came. Sequence numbers would not do for those, since they also go on through an outage. Until then the records equal those of a flood whose options were lost, so they can still ban.

## Test

`FlowLives.ARateEndsOnceItsRouterHasLongStoppedRepeatingIt`. It failed on the code before the fix.
`KnownIssuesOfFlows.ARateEndsWhenItsRouterStopsSampling` shows what is left, and is expected to fail.

## Cost

If a router's options are made over five times rarer, its records get a wider scope's rate or the input's, or else wait, until the next ones.

## Since routers are declared

No record counts at more than the declared rate, so the operator who turns sampling off ends the rate by declaring that. `DeclaredFlows.ARateThatARouterHasStoppedStatingEndsWithItsDeclaration` judges the total.
A router that stops sampling while its declaration still gives the rate falls under the assumption that a router does what its declaration says. Its records equal those of a flood.

Another model checked the argument, and it holds. A router that states no rate sends the same records for a flood as for unsampled traffic, so only its declaration can tell them apart.
