# 1251. Removing an `allow` entry bans a finished flood if an actor has restarted

Status: fixed

## Found by

The outside check of upgrades, run by a model.

## How it showed

The ban returned 14 s after the last packet, for the rest of its linger. A dead actor had the same effect. It is what remains of [2406](2406-removed-allow-bans-again.md).

## Cause

The wish of a dead actor, or of an earlier run, is in no docket, so nobody withdraws it.

## Fix

When the rules of all actors that answer uphold no ban of a prefix, an actor ends the wishes of its earlier runs for it, and the leader those of
actors that do not answer. An actor that was only paused states its wish again only if it sees the flood after that.

## Test

`Unbans.RemovingAnAllowEntryBansNoFinishedFloodForAnActorThatWasAway` in `tests/unit/act/unbans_test.cpp`.

## Cost

A leader that is cut off and has old rules can end another actor's ban during its linger. A flood that goes on is banned again.
