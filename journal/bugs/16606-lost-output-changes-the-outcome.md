# 16606. On a full disk, `apply` makes the change and exits with 1

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

`apply >>log 2>&1` exited with 1, which means no change, and the nodes ran by the new revision. The other way round, `certificate` and `tokens add` exited with 0 and left an empty file.

## Cause

`fmt::print` throws when a write fails, which on the unbuffered error stream is at once. Nobody looked at the last flush of the standard output.

## Fix

Commands print through `tell` and `warn`, which never throw for a failed write. The program looks at the stream once, at its end, and turns 0 into the new status 5. Neither 0 nor 1 would be true there: a script would go on with an empty file, or repeat a change.
Any other exception after the commit of `apply` or `prefixes` gives 3. `tokens add` prints its token before it changes the file. A closed pipe no longer kills a command half way, and no file can take the number of a closed stream.

## Test

tests/cluster/test_lost_output.py runs the commands with a full disk, a closed pipe and closed streams.
