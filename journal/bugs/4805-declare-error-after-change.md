# 4805. `tallycast_declare` gives ERROR after it has added the variable, and the variable's limit is not applied

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/declare_error_after_change.py`.
Its kind is "wrong", and it needs plain use, by a program that can no longer read its cluster file, as when that was a temporary file.

## How it showed

Have a `[[limit]]` with `added = true`. Open a replica, remove its copy of the file, declare the variable, and flood it.

Expected OK and a flag, or ERROR and no change. Got ERROR ("cannot read"). The variable exists for good, and 100 times its limit raises no flag.

## Cause

Read in the code. `OpenReplica::follow_variables` (src/c/handles.cpp) reads the file again after the witnesses have taken the change. For the same reason it, and `FileLimits::poll`, put edits in force that nobody has reloaded.

## Fix

The limits are read at the start and at a reload, and kept by name. A new variable or key takes them from memory, in C and in the program.

## Test

`test_c_flags_a_key_that_was_added_after_its_limit` in `tests/cluster/test_thin_clients.py` now removes the program's file.

## Cost

None.
