# 4036. A restore once did not name a paused replica

Status: fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

`test_a_backup_needs_no_ingress_and_a_restore_brings_back_totals_prefixes_and_nothing_later` failed in one whole `./dev test` of a fresh clone, and then passed 12 times alone. `restore` did not name the paused replica 2. It is not traced: either something resumed that process, or the command can miss a silent node.

## Cause

The command was right, and something did resume the replica. A node that a test had started again was in the process group of the whole test run. When the shell that began such a run in the background exits,
the group is orphaned. If it then has a stopped member, the kernel sends SIGHUP and SIGCONT to all of it.

The test passed 75 runs on 0.9.0. A loop of restores with one paused replica then failed in the same way at its 25th turn, just as its shell exited. The replica's log had `reloaded`, which is the SIGHUP, and then its restart.
The first failure left no log, so that it had this cause too is an inference.

## Fix

The harnesses in tests/cluster and tests/history start each node in a process group of its own, as `up` does, and have it killed with its parent. The test and the command are unchanged. Two guesses were wrong: that a restarting node loses its answer, and that another silent node was named first.

## Test

`test_a_node_stays_paused_when_the_shell_that_began_the_tests_exits` in tests/cluster/test_harness.py.

## Cost

None.
