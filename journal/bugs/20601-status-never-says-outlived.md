# 20601. `status` never says that two witnesses have outlived a dead third

Status: fixed

## Found by

A model as tester, in [the outside check of the core](../runs/outside-check-core-0.14.0.md), on release 0.13.0. Its kind is "promise", and it needs one fault.

## How it shows

docs/operations.md tells the operator to restart neither survivor "until `status` says that they have *outlived*" the third, which is to take 3 s.

Kill witness 2. After 3 s both survivors say in their own status that they have outlived it, and either can be restarted. But `tallycast status` goes on saying "restart no other witness until it is back", however long one waits.
An operator who follows the manual therefore never restarts or upgrades a survivor. Only `status --node witness@0` and the logs have the sentence. It showed in 4 of 4 runs.

If the third witness is only cut off, and still answers HTTP, `status` does say it.

## Cause

It was read in the code. The survivors' sentence begins with "Witness 2 does not answer", and `Complaints::is_explained` in src/detector/reports/health.cpp drops every such sentence about a node that is down.
`consequence` in the same file gives a fixed text, and does not know of the seal.

## Fix

The line about the dead witness says that the other two have outlived it, once both survivors of its shard say so.

## Test

`test_status_says_what_is_wrong_and_what_to_do` in tests/cluster/test_commands.py.
