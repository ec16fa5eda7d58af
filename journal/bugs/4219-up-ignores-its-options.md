# 4219. `up` says that it has replaced the limits, and runs with the old ones

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/up_ignores_its_options.py`.
Its kind is "promise", and it needs plain use.

## How it showed

Run `up`. Run `apply` once from a copy of its folder. Stop it, and run `up --threshold-pps 500` on the folder.

100,000 packets a second should be flagged, or `up` should refuse. It prints "The options replace the earlier rules" and `ready`. Nothing is flagged, and `status` names no difference. It showed in 3 of 3 runs.

## Cause

`lay_out` in src/cli/local_plan.cpp rewrites the files, and does not check whether the nodes' stored revision outranks them.

## Fix

`up` brings its cluster file up to the revision in the nodes' folders, and stamps the files that its options change as edits of that.

## Test

`test_the_options_of_up_replace_applied_rules_and_nothing_else` in tests/cluster/test_kept_revisions.py.

## Cost

With `--rules`, that file gets the stamp, if anything has been applied.
