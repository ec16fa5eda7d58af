# 83. The script bans on one host and unbans on another

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

When the leading actor restarted during a ban, the route that its script had added stayed.

## Cause

The record of a script's runs assumed that it acts on something which all hosts share.

## Fix

The host that ran the ban runs the unban. If it is away for 3.5 s, the leader runs one too. See [actors-that-disagree](../actors-that-disagree.md).

## Test

- `test_the_host_that_ran_the_ban_script_runs_the_unban` in `tests/cluster/test_orders.py`
- `Coordinator.AfterARestartOrAPauseOfAnyLengthTheHostThatBannedUnbans` in `tests/unit/act/coordinator_test.cpp`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

An unban script must be safe to repeat.
