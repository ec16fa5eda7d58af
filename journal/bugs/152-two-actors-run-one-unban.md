# 152. Two actors ran the same unban

Status: no fix possible

## Found by

A reading of the project's records.

## How it showed

Each logged it, 175 ms apart, while the cluster stalled.

## Cause

A leader that stalls between deciding on a deed and telling the others looks dead, and the next one does the deed too.

## Fix

The host that ran a ban runs its unban, and another stands in only after 3 s more. A leader that hands over keeps the lead until its deed in hand is
on the board. What is left cannot be removed: an actor that is silent may or may not have acted, and a lost unban is worse than a second one. The
manual asks for scripts that are safe to repeat.

## Test

`AfterARestartOrAPauseOfAnyLengthTheHostThatBannedUnbans` in `tests/unit/act/coordinator_test.cpp`.
`test_a_script_runs_once_though_its_actor_pauses` in `tests/cluster/test_stalled_actor_slow.py` shows what is left, and is expected to fail.

## Cost

None.
