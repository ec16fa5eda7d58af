# 4227. `reshard --assume-stopped` takes nodes that answer 401 for stopped

Status: fixed

## Found by

The outside check of the operator's commands, run by a model on release 0.9.0, with the script `tools/reshard_takes_refusing_node_for_stopped.py`.
Its kind is "loss", and it needs several faults.

## How it showed

Leave the cluster running. Set `TALLYCAST_TOKEN` to a token that it does not accept. Gather the folders, and run `reshard` with `--assume-stopped`, as a dead ingress requires.

It should refuse, as it does without that variable. It exits with 0, and 1000 packets that were saved afterwards are missing from the new cluster. It showed in 3 of 3 runs.

## Cause

`refuse_answering_nodes` in src/cli/stopped.cpp counts only a successful answer as a sign of life.

## Fix

The command signs its question with the cluster key, and takes any signed answer for a running node. `--assume-stopped` also no longer excuses a witness whose port is seen to be open, as a paused one's is.

## Test

`test_no_assumption_lets_a_running_cluster_be_rebuilt` in tests/cluster/test_hosted_rebuilds.py.

## Cost

With `--assume-stopped`, each witness whose host is silent costs 3 s.
