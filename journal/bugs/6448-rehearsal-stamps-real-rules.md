# 6448. A rehearsal whose cluster file lies beside the real one keeps later limits from taking effect

Status: fixed

## Found by

The outside check of the operator's tools in release 0.9.1, run by a model.

## How it showed

Its kind is "promise". A rehearsal of a restore does not reach the real cluster (CHANGELOG.md). An old copy of a file changes nothing (docs/apply.md).

Rehearse a restore with `cluster/rehearsal.toml`, which moves every node and shares `rules.toml`. Later copy the folder to the real hosts, as `push_config` does. Set a limit, and apply it.

The limit should hold. All three replicas kept the old rules, and ten times the limit was not flagged. This is reported: `apply` exited with 4, and `status` exited with 0 and advised `apply`. It showed in 2 of 2 runs, and not when the rehearsal had a folder of its own.

## Cause

`Settlement::note_in` in src/cli/restored_revision.cpp stamps the shared rules with the rehearsal's revision. Its generation outranks the real ones, so `Settings::at` takes the hosts' copies for later edits.

## Fix

A restore writes to none of the operator's files. [The design](../replaced/relocations.md) has the reasons.

## Test

`test_a_rehearsal_writes_no_file_and_its_folders_stay_out_of_the_real_cluster` in tests/cluster/test_moved_restores_slow.py. It fails on 0.9.1.

## Cost

See [the design](../replaced/relocations.md#cost).
