# 79. A Flowspec rule for TCP flags resets FRR's session

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A SYN flood ended the session with FRR, and every blackhole on it.

## Cause

The rule had a term for each of eight flags, which is more than FRR takes.

## Fix

The rule has two terms: the flags that are set, and those that are not. See [true-to-the-routers](../true-to-the-routers.md).

## Test

- `test_every_rule_matches_its_attack_and_keeps_the_session` in `tests/cluster/test_routers.py`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

None was recorded.
