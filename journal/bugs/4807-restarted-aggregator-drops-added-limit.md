# 4807. An aggregator that restarts while two witnesses are down flags nothing in an added variable

Status: fixed

## Found by

The outside check of the libraries and clients, run by a model on release 0.9.0, with the script `clients/restarted_aggregator_drops_added_limit.py`.
Its kind is "promise", and it needs several faults.

## How it showed

Have a limit on an added variable, and see it work. Kill two witnesses, and restart the aggregator, which has a folder.

Expected a flag, as a variable of the file gets. 100 times the limit raised none in 8 s.

## Cause

Read in the code. `FileLimits::poll` (src/detector/node/file_limits.cpp) can learn the variable's index only from the register. Nodes store added prefixes for such a case, but not added variables.

## Fix

Every replica and aggregator [follows the list of variables](../followed-variables.md), stores it in its folder, and goes by that while the first shard is down.

## Test

`Growth.NodesThatStartWithoutTheFirstShardGoByTheirStoredLists` in `tests/unit/library/growth_test.cpp`.

## Cost

See [the design](../followed-variables.md#cost).
