# 2407. A cluster from `init` counts from zero if all its witnesses' folders are missing

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

A cluster that `init` wrote saved 7 packets and was stopped. Its data folders were removed, and after the next start a read gave 200 with a total of zero.

## Cause

Only `founded` in the cluster file told missing folders from a first start. `up`, `reshard` and `renumber` set it. After `init` the operator
had to. The nodes cannot, since the shipped cluster file is not theirs to write.

## Fix

`init` writes `founded`, so empty folders never begin a cluster by themselves. It also leaves a ticket for each witness beside the cluster file. The new command `found` uses those up, and
lets witnesses go on only if all three of a shard have no data. Run again, it does nothing. Witnesses that are all on loopback move their tickets into their data folders, and need no command.

A file for several hosts that the `init` of 0.5 wrote is known by its name, and counts as founded too. A file with no name, or one for loopback from 0.5, still needs the mark, as does a program that embeds witnesses.

## Test

`tests/cluster/test_unmarked_cluster.py`. The guide's test and `tests/hosts/partitions.py` run `found` for several hosts.

## Cost

An installation on several hosts has one more step, in place of the marking, and its first start takes two seconds longer.

## Tried

`accept-loss` as the first step would also accept a real loss when a script is run again. Witnesses on several hosts cannot use a ticket up by themselves: their files are read-only, and the next push would bring it back.
