# 5014. In a cluster that only watches, an actor's hung disk is never reported, and its attacks are lost

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/hung_history_is_not_reported.py`.
Its kind is "promise", and it needs one fault, and a restart.

## How it showed

The only actor's disk hangs. An attack comes and ends. After 38 s, read the status, and restart the actor.

The attack is kept, or a problem says that it will not be. There was no such problem and no attack, in 2 of 2 runs.

## Cause

Read in the code. `AttackHistory::problem`, `PacketStore::problem` and `MarkFile::problem` know only of writes that have failed. The actor does time its own writes, but with no actions it makes none.

## Fix

The history's writer notes when it began, and `status` reports a read or write that has lasted 5 s.

## Test

`StoredHistory.ADiskThatHangsIsReported`.

## Cost

None. The attacks of a lone actor whose disk never returns are still lost at its restart, as the report says.
