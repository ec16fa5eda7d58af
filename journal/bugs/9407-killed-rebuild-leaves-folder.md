# 9407. A killed rebuild can leave a folder behind

Status: fixed

## Found by

One run of `test_a_command_that_is_killed_loses_nothing_and_can_be_run_again` on busy cores. Something named `*.rebuil*` was left after `prefixes renumber`. Nothing was lost.

## Cause

`prefixes renumber` writes `prefixes-N` before it puts its folders in place, and the next command passes over a numbering whose file is there. Its search for free names began at its own numbering, and it cleaned up only the names that it tried. So a kill between those two steps left `witness-0-of-3-N.rebuilding` for good. A `reshard` to another number of shards did the same.

Release 0.10.0 removed such folders beside the cluster file, as a guess. That missed witnesses on other disks and under `--folders`, and the half-written drafts of the prefixes and of the kept cluster file.

## Fix

Once it has locked the witnesses, a rebuild removes every working folder beside each of them, and all three kinds of draft. The search for names cleans nothing up.

## Test

`test_what_a_killed_renumbering_left_beside_any_witness_is_removed` sets up the state after that kill, and fails on 0.10.0.
