# 1354. An ingress that a restore has refused still raises alerts

Status: partly fixed

## Found by

The outside check of the fixes to restoring and founding, run by a model.

## How it showed

A prefix was added after the backup, an ingress missed the restore, and another prefix took the key since. A flood at the first prefix on that ingress raised an alert for the idle second one, in an answer marked fresh. Totals were right, and no ban followed. Release 0.5.1 has it too.

## Cause

Only the exact lane carries the cluster's identity, so the signals of the abandoned history still count, by key.

## Fix

Witnesses tell a node that they refuse it. Once two have, the replica stops counting for added prefixes, and `status` says so. The prefixes of the first list keep their keys, and are still flagged.
It still shows while fewer than two witnesses reach that replica.

## Test

`cluster.refused_replica_signals`, which was an expected failure before. With `--untold` it shows what is left, and is expected to fail.

## Cost

Floods at added prefixes are not seen at such an ingress until it restarts.

## Tried

Nothing else. A whole fix would put the identity in every signal, which changes the wire.
