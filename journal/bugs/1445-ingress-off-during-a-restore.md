# 1445. An ingress that was off during a restore adds its traffic to another prefix's total

Status: partly fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

A prefix X was added after a backup. One host was off during the restore, after which Y took X's key. The host booted with its old files, and was refused, but first saved X's packets in the total of Y, for good.

## Cause

A starting replica counts by its note `confirmed-prefixes`, so that it sees floods while no witness answers. It took the note for true, and the restore had undone the claims in it.

## Fix

What a starting replica counts for added prefixes goes into the rates at once, but is held in an `Escrow`. It is published when the cluster confirms the same prefix for that key, and dropped when the replica is refused or the key turns out to be another's. A replica that is stopped meanwhile waits for that word.

So that a flood at X does not get Y flagged, the replica first asks the other replicas and the aggregators, and ignores its note if one has loaded other prefix changes.

The totals are now right. What stays open is that flag, if none of them answers within 500 ms, and then only until the replica is refused.

## Test

`tests/cluster/test_restored_keys.py`. `tests/open/cases/starting_ingress_signals.py` shows the rest, and is expected to fail.

## Cost

These counts are saved when the replica has caught up and asked, not when it has registered. A stop while no witness answers can take 10 s longer. A replica with added prefixes starts up to about 0.5 s later if another does not answer. One whose change file differs from another's counts for them only once the witnesses answer, and says so.

## Tried

Asking the other nodes was built and run, and fails when they cannot be reached at that moment. Signals carry neither the cluster's identity nor a digest of the changes, so the meters cannot tell. That needs a new wire version, which was not tried. Never signalling by the note would miss floods at added prefixes whenever an ingress restarts while the witnesses are down.
