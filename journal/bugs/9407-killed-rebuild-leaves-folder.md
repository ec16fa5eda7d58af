# 9407. A killed rebuild can leave a folder behind

Status: partly fixed

## Found by

One run of `test_a_command_that_is_killed_loses_nothing_and_can_be_run_again` on busy cores. Something named `*.rebuil*` was left after `prefixes renumber`. Nothing was lost.

## Cause

It was not found. The folder was gone before it was looked at, and 18 more runs passed.

## Fix

A rebuild now first removes every working folder beside the cluster file, and not only those of the names that it tries. That is a guess at the cause.

## Test

The same test, whose kills fall by chance.
