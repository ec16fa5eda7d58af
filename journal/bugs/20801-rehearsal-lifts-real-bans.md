# 20801. A rehearsed restore runs the unban script for the real cluster's bans

Status: open

## Found by

The outside check of the operator's tools, run by a model as tester on 03ff59f0. Its kind is "wrong", and it needs plain use.
It breaks P11, and the row "You rehearse beside the real cluster" of docs/operations.md.

## How it showed

The rules name a script that sets a blackhole on a router. A backup was taken while one address was banned by hand and one for a flood.
Its restore was rehearsed as the manual says, on spare hosts that had the script too, and saw no traffic.

The rehearsal's first actor ran the script with `unban` for both addresses, so the router lost both blackholes during the flood.
The real cluster went on listing both bans, did not run the script again, and its `status` said "Nothing is wrong". It showed in 3 of 3 runs.
With a backup from before the bans, the router kept both.

## Cause

It was read in the code. The backup has the cell `ban-scripts`, which says that replica 0 has run the ban script and not its unban.
`Coordinator::recall_scripts` takes those entries for the actor's own, since they name only its id. In the rehearsal the ban by hand is suspended and the flood has no lease, so both unbans are owed.
`moved_revision` knows that every node has moved, but leaves the cell and the rules' outputs as they are. The manual does not say to keep the script from the spare hosts.

## Fix

None. A restore that moves every node cannot tell a rehearsal from a real move, where these unbans are wanted. So it needs the operator's word before it runs any script.

## Test

`tests/open/cases/operations/rehearsal_lifts_real_bans.py` is expected to fail.
