# 1147. An attack stays active after its prefix is put on the allow list

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

The alert ended and the ban was lifted. While the traffic went on, the history called the attack active, and every actor said that its address was
over a limit.

## Cause

An attack was closed only once its traffic was under the limit, for which the allow list was not consulted.

## Fix

An attack on an allowed prefix ends with its alert.

## Test

`test_an_attack_ends_when_its_prefix_is_allowed` in `tests/cluster/test_unbans_slow.py`. The finder's script passes.

## Cost

None.
