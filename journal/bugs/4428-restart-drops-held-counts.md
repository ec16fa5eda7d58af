# 4428. After a clean shutdown, replicas that start before the witnesses throw their traffic away

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/restart_drops_held_counts.py`.
Its kind is "loss", and it needs plain use.

## How it showed

A router sends to two replicas. All nodes stop cleanly. The replicas start 8 s before the witnesses.

The manual says that their traffic is counted meanwhile, and `status` that it is held back. All 8 s are in no total. After SIGKILL in place of the clean stop, nothing is lost. It showed in 2 of 2 runs. In the last, 387 of 541 packets were lost.

## Cause

The last owner released the router to a replica that had already stopped. For a record with no owner, `Ownership::prepare` shuts the waiting gate, and `ExporterGate::open` then clears what it held, because it has met no datagram of the cut. Read in the code.

## Fix

Shutting a gate drops nothing. What it holds is judged against the trails when it next has a grant, or is claimed.

## Test

`Releases.LoseNothingThatWaitsForTheWitnessesAfterAShutdown` shows it. It failed when a waiting gate dropped its counts as it was shut. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
