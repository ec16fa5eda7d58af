# 254. `reshard` changed the topics of a library's variable named `traffic`

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

One topic became two, and a replica that subscribed to the first threw on half of the keys.

## Cause

The command went by the variable's name alone.

## Fix

It changes the program's own variables only in a cluster that has a prefix file.

## Test

`test_the_commands_that_change_a_cluster_know_that_it_is_a_librarys` in tests/cluster/test_library_cluster.py.

## Cost

None.
