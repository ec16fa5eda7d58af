# 1127. `check` passes cluster files with which a node cannot start

Status: fixed

## Found by

The outside check of the operator's tools on 0.5.0, run by a model.

## How it showed

Two replicas of one host took sFlow on one port, and whichever started second exited. So it went with one HTTP port or one folder for two nodes, and with a malformed IPv6 address.

## Cause

Only the nodes' own UDP addresses and the interfaces were compared.

## Fix

`check` refuses a port or folder that two users on one host have, and an address in brackets that is not numeric. It knows a host by its nodes' address, so it cannot see that two addresses are one machine's.

## Test

`test_a_port_or_folder_that_two_nodes_of_a_host_have_fails_the_check` in `tests/cluster/test_checked_changes.py`. The finder's script was not rerun after the fix, and has not been kept.

## Cost

None.
