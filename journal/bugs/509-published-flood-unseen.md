# 509. A flood that comes by `publish` is unseen while saving is down

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

With two witnesses down every publish was refused, no alert came, and detection said `full`.

## Cause

Refused counts are not signalled, since a retry would double them, and nothing counted the refusals.

## Fix

A replica that has refused a publish in the last 3 s is `blind`, with the cause `publishes_refused`. Each refusal also marks its next signals as omitting traffic,
so every meter names it under `silent_ingress`, in a program that embeds the library too. The flood itself stays unflagged: its counts were refused, and may never come again.

## Test

`test_a_replica_that_refuses_publishes_says_that_it_is_blind`. `test_other_replicas_know_that_one_refuses_publishes` in `test_what_enters_rates.py`.

## Cost

One refusal, also one for a full queue, makes every replica report weakened detection for a moment. `Variable::note_omitted` is new, for the refusals that HTTP makes itself.
