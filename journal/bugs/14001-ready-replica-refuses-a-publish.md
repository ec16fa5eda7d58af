# 14001. A replica that had just become ready refused a publish

Status: fixed

## Found by

CI, where the example `minimal` failed under the address sanitizer. `OldFolders.EveryDiskVersionOpensWithItsTotals` had shown it before, and was wrongly eased to try again.

## How it showed

A program waited for `ready`, published, and was refused. Nothing was lost. On busy cores, 14 of 200 rounds of three starts showed it.

## Cause

`status` asked the publisher whether it had a life. `publish` takes no part in the replica's turns, and asks a copy that each poll leaves. A program's thread can get the lock between the datagram that brings the life and the next poll.

## Fix

A replica is ready only once a poll has seen its life. The test of old folders is as strict as it first was.

## Test

`Readiness.AReplicaTakesAPublishFromTheMomentThatItIsReady` asks after every datagram, and failed before. A first form of it passed, since its replicas all caught up after they had registered.
