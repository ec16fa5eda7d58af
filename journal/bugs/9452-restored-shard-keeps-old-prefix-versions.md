# 9452. A shard that is restored alone keeps old versions of the others' prefixes

Status: fixed

## Found by

A model that read the fix of [bug 4019](4019-starting-replica-saves-traffic-under-another-prefix.md).

## How it showed

Shard 1 gains a prefix, a backup is taken, and shard 1 gains another, inside one of shard 0. Shard 0 alone is then restored. A replica whose copy lacked the second prefix, and that started while shard 1 was down,
let shard 0's counts go. So it would have saved that prefix's traffic under the one around it.

## Cause

Replicas brought `prefix-versions` up to date only where it had nothing of the other shard's history. The restored cell had an earlier version of the same history.

## Fix

The cell names the history of its own shard in which it was last compared with every log. In any other, the first replica that has read every shard raises all its versions.

Until a replica has done so, the cell is still old. That takes the other shard being down from the restore on.

## Test

`PrefixMaps.AShardThatWasRestoredAloneLearnsWhatTheOthersHaveGainedSinceItsBackup`, which failed before the fix. The fix was also tried on real processes.
