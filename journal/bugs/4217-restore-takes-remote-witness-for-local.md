# 4217. With `ip_nonlocal_bind`, `restore` takes a dead remote witness for a local one, and stops the cluster

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/restore_takes_remote_witness_for_local.py`.
Its kind is "hang", and it needs one fault.

## How it showed

Stop one witness. Run `restore` on another host that has `net.ipv4.ip_nonlocal_bind = 1`, as hosts with floating addresses do.

The command should refuse and change nothing. It makes that witness's folder on the wrong host, switches the other two, and exits with 0. Nothing is saved, even after the witness is started as the command says. It showed in 3 of 3 runs.

## Cause

`is_stopped_here` in src/cli/restore.cpp takes a successful `bind` for proof that the address is this host's.

## Fix

A witness counts as stopped on this host only if one of the host's interfaces has its address, and its port is free.

## Test

`test_a_dead_witness_is_not_on_this_host_because_its_address_can_be_bound` in tests/cluster/test_hosted_restores.py.

## Cost

None.
