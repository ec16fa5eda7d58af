# 6002. When a router turns to another replica, fresh answers lack 3 s of its traffic, and name nobody

Status: fixed

## Found by

The outside check of freshness, run by a model.

## How it showed

Kind: wrong. It needs plain use. By P4 and docs/overload.md, answers name a replica whose inputs have traffic uncounted for 300 ms, "whatever delays it".

Set `max_silent_share = 0`. An sFlow router sends to replica 0, and then to replica 1 instead.
Expected: stale answers that name replica 1 until it has counted. Got: about 100 fresh answers with no name, which lacked samples up to 3.0 s old. All counted later. It showed in 2 of 2 runs, and not when the router stayed.

## Cause

`ExporterGate::holds_counts` is true only in the state `kWaiting`. A gate whose exporter has another owner sets counts aside too, and the new owner counts them after the handover. This was read in the code.

## Fix

Under [declared owners](../declared-owners.md), a replica keeps counts only while it is to count them, and answers name it for all of that time. A router that turns with no `apply` is never counted there, and its owner reports it as silent within 2 s.

## Test

`Owners.AnHeirSaysThatItHoldsCountsUntilTheyAreInTheTotals` compares the two at every step. `test_moves_lose_nothing_whether_the_router_sends_to_both_or_turns`, in tests/cluster/test_owners.py, judges the name and the total.
