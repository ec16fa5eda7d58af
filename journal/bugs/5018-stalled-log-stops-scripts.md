# 5018. A stalled log at the leader stops every ban script that prints

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/stalled_log_stops_scripts.py`.
Its kind is "hang", and it needs one fault.

## How it showed

The leader's output is a pipe that nobody reads, as when the journal stalls. The script prints one line and then acts. Ban an address.

The script acts. It had not after 30 s, in 2 of 2 runs, and neither of the two sound actors took over. `status` says that it passed its timeout, and advises trying it by hand, which works.

## Cause

Read in the code. `spawn` (actor/scripts.cpp) gives the script the node's own standard output and error. Only the node's own lines pass the bounded queue in config/log.cpp.

## Fix

A script prints to a file in memory, which the node passes to its own log once the script has ended. A pipe would break if the node died.

## Test

`AScriptMayPrintAnyAmountThoughNobodyReadsIt` in tests/unit/act/notifier_test.cpp.

## Cost

Only the first 16 KiB are logged, and nothing of a script that outlives its node.
