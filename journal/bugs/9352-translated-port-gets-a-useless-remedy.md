# 9352. A replica whose UDP port is translated is told to copy a file that is the same already

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

The switches refused it, and `status` asked only for the same cluster file.

## Cause

A switch cannot tell a translated port from another address in the sender's file.

## Fix

The report names both causes.

## Test

`test_a_replica_whose_port_is_translated_is_named_with_the_remedy` in `tests/cluster/test_paths.py`.

## Cost

None that was measured.
