# 4806. A refused `tallycast_reload` still changes addresses, and the replica stops saving

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/failed_reload_moves_addresses.py`.
Its kind is "wrong", and it needs one wrong file.

## How it showed

Reload a file that has another address for the switch and lacks the last replica, as an outdated copy may.

Expected ERROR and a replica that works as before. Got ERROR, and then REFUSED for a publish two seconds later.

## Cause

Read in the code. `OpenReplica::reload` (src/c/handles.cpp) calls `set_addresses` before `set_replicas` has checked its list, and undoes nothing.

## Fix

The reload first builds the list of nodes that it would leave, and checks that.

## Test

`CApi.ARefusedReloadChangesNoAddress` in tests/unit/library/c_api_test.cpp.

## Cost

None.
