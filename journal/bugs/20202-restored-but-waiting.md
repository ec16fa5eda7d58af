# 20202. `restore` does not say what it or the witnesses wait for

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

It said "Restored" while the witnesses went on waiting for half of the replicas. When a witness's disk filled just after it had the backup, the command was silent for 120 s.

## Cause

The command looked only at the witnesses' history, and printed nothing while it waited.

## Fix

If some nodes did not answer, it asks the witnesses whether they still wait, and names the two remedies. After 10 s it names the nodes that have not started again. It still waits the 120 s, since a large checkpoint may need them.

## Test

`test_a_restore_says_that_the_witnesses_still_wait_for_replicas`. The line after 10 s has no test.
