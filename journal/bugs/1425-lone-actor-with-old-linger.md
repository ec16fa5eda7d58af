# 1425. An actor that ran alone with an old, shorter linger ended a flood's ban for good

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A flood's ban had ten minutes to run when all actors were killed. One started 6 s before the others, with old rules whose `linger_ms` had passed.
The ban did not return with the right rules, in 3 runs of 3.

## Cause

The leader turned off every wish that its own linger had ended, so that [a reload would not revive it](1082-reload-revives-ended-ban.md).
The fix of [1374](1374-lone-actor-ends-bans.md) had guarded only the wishes that rules forbid.

## Fix

It turns a wish off only if it hears most actors, and none has other rules. Otherwise it marks the wish as lingering. Such a wish gets no time for
renewal after a reload or a start, so it stays out of force under the shorter linger, and returns under the longer one.

## Test

`Deeds.AShorterLingerThatOneActorHasAloneEndsABanOnceAndNotForGood` fails without the fix. It also checks that a reload or restart of the lone actor
revives nothing. The finder's script passes.

## Cost

While most actors are away, a ban that a shorter linger has ended returns if the longer one is put back before it runs out.
