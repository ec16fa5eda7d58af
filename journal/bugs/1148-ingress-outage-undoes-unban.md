# 1148. A short outage of the flood's ingress undoes an unban

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

A flood was unbanned, and its ingress was cut off or paused for 5 s. When that was back, the same flood was banned again.

## Cause

The alert ended with the silence, and the attack was closed. The next alert began a new one, which knew of no gap in the evidence.

## Fix

An attack with an unbanned flood stays open while one of its ingresses does not answer, and for 2 s more. The next alert then joins it. After
`linger_ms` with no sign of the flood, the unban is spent, as before.

## Test

`test_a_pause_of_the_floods_ingress_undoes_no_unban` in `tests/cluster/test_unbans_slow.py`. The finder's script passes.

## Cost

The history calls such an attack active for up to `linger_ms` while its ingress is dead.
