# 6002. When a router turns to another replica, fresh answers lack 3 s of its traffic, and name nobody

Status: open

## Found by

The outside check of freshness, run by a model.

## How it showed

Kind: wrong. It needs plain use. By P4 and docs/overload.md, answers name a replica whose inputs have traffic uncounted for 300 ms, "whatever delays it".

Set `max_silent_share = 0`. An sFlow router sends to replica 0, and then to replica 1 instead.
Expected: stale answers that name replica 1 until it has counted. Got: about 100 fresh answers with no name, which lacked samples up to 3.0 s old. All counted later. It showed in 2 of 2 runs, and not when the router stayed.

## Cause

`ExporterGate::holds_counts` is true only in the state `kWaiting`. A gate whose exporter has another owner sets counts aside too, and the new owner counts them after the handover. This was read in the code.

## Test

`tests/open/cases/core/handover_is_not_named.py`
