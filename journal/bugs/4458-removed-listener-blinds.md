# 4458. Taking a listener from an owner leaves its routers unwatched for 3 s, with no report meanwhile

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/removed_listener_blinds.py`.
Its kind is "promise", and it needs plain use.

## How it showed

A router sends the same datagrams to two replicas. `apply` removes the owner's input, and ten times the limit follows.

There should be a flag, or a cause within 2 s. There is neither in 2.3 s. It showed in 2 of 2 runs.

## Cause

`Inputs::set` closes the socket and tells `Ownership` nothing, so the release waits for `kReleasedAfter`. Read in the code.

## Fix

An owner releases at once the exporters to which it no longer listens.

## Test

`Releases.FollowAtOnceWhenTheOwnerHasNoListener` shows it. It failed when the listeners were ignored. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
