# 1313. An actor that returns from a cut bans a flood that was unbanned meanwhile

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

The leader's host was cut off while a flood began and was unbanned. At the heal it ran the ban script for that flood, in 4 of 15 cuts. The ban
lasted until the actors heard each other.

## Cause

Its calls for samples got through before those of the other actors, which waited in TCP's retries. So it dated the flood from the heal.

## Fix

If a flood shows as its ingress comes back into sight, an actor that does not hear most of the actors waits 3 s for them or for the backup. It
goes on waiting if the backup has an unban from the time that it was blind. See [1211](1211-restarted-ingress-bans-again.md).

## Test

`AnActorThatReturnsFromACutUndoesNoneThatItMissed` and `NorDoesOneThatHearsOnlyTheBackup` in `tests/unit/act/unbans_test.cpp`. The finder's
script passes, also with `--slow`.

## Cost

While most actors are away, a flood that shows just as its ingress returns is banned up to 3 s later.
