# 1148. A short outage of the flood's ingress undoes an unban

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A flood was unbanned, and its ingress was cut off or paused for 5 s. When that was back, the same flood was banned again.

## Cause

The alert ended with the silence, and the attack was closed. The next alert began a new one, which knew of no gap in the evidence.

## Fix

The first fix kept the attack open, and caused [1212](1212-next-flood-passes-for-unbanned.md). The rule of [1211](1211-restarted-ingress-bans-again.md) has replaced it.

## Test

`test_a_pause_of_the_floods_ingress_undoes_no_unban` in `tests/cluster/test_unbans_slow.py`. The finder's script passes.

## Cost

None.
