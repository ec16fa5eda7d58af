# 118. `ingress add` and `retire` failed where the replicas embed the library

Status: fixed

## Found by

The list of inputs that failed on release 0.4.0.

## How it showed

The new replica was called down, and `retire` said "cannot read : No such file".

## Cause

`add` gave it an HTTP address that nothing serves, and `retire` read a rules file that such a cluster lacks.

## Fix

Neither is done in a library's cluster.

## Test

`test_the_commands_that_change_a_cluster_know_that_it_is_a_librarys` in tests/cluster/test_library_cluster.py.

## Cost

None.
