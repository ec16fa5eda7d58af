# 6226. After an upgrade no node starts, if the applied file leaves a witness's `data_dir` to its host

Status: fixed

## Found by

The outside check of the fixes to configuration and access, run by a model.

## How it showed

Its kind is "hang". The newest release opens all that earlier ones stored (CHANGELOG.md). Data folders stay as each host's files have them (docs/apply.md).

Under 0.9.0, apply a file that lacks one witness's `data_dir`, which the hosts' files have. Nodes restart and save as usual. Stop them, run the new `check` on a host's files, and start the new program.

All should start. The check passed, and all 8 nodes exited with "witness.data_dir is missing". The message names the host's file, which has it. No `apply` can run. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from the fix for 4338.

## Cause

`Settings::with_text` runs the new rule of `check_addresses` on the stored revision, whose folders are never used. `Start::find` sets `latest` before that throws, so the node keeps a revision that it cannot use.

## Fix

The rule is now one of `check` and `apply`, and no longer of reading a file.

## Test

`test_a_revision_may_leave_a_witnesss_folder_to_its_host` in tests/cluster/test_unstamped_revisions.py.

## Cost

None.
