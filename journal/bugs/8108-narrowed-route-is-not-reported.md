# 8108. A route that narrows while the nodes run is not reported

Status: fixed

## Found by

Use of release 0.9.2 with ordinary hosts and paths, by a model.

## How it showed

`status` said nothing in 30 s, after 5,760 fragments.

## Cause

The routes were read once.

## Fix

Each status reads four of them again. A path that drops full datagrams in its middle is found by [probes](../probed-sizes.md), and reported too.

## Test

`test_status_asks_for_smaller_datagrams_while_a_route_or_a_path_is_narrow` in `tests/cluster/test_paths.py`.

## Cost

None that was measured.
