# 20801. A rehearsed restore runs the unban script for the real cluster's bans

Status: fixed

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

A restore that moves every node empties the cell `ban-scripts`, and prints the addresses that it had.

The command cannot tell a rehearsal from a real move: old hosts that it cannot reach may be dead, or may run behind a firewall. So it takes the side that lifts nothing during a flood.
The price is that after a real move the operator must run those unbans. The backup never knew of the bans that came after it, so the routers needed a look in any case.
A rehearsal still runs the ban script for an order or a flood that it is given.

## Test

`test_a_rehearsed_restore_runs_no_unban_script_for_the_real_clusters_bans`.
