# 509. A flood that comes by `publish` is unseen while saving is down

Status: partly fixed

## Found by

The outside check of clients, run by a model.

## How it showed

With two witnesses down every publish was refused, no alert came, and detection said `full`.

## Cause

Refused counts are not signalled, since a retry would double them, and nothing counted the refusals.

## Fix

A replica that has refused a publish in the last 3 s is `blind`, with the cause `publishes_refused`. As with a dead input, other replicas'
own states do not show it. A program that embeds the library sees only its refusals.

## Test

`test_a_replica_that_refuses_publishes_says_that_it_is_blind`. `test_known_gaps_slow.py` shows what remains.

## Cost

None.
