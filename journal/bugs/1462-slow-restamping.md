# 1462. After an overload, a publisher takes over half a second to get its fetched updates stamped

Status: fixed

## Found by

The simulator's seed 1960, once other changes had moved its random draws.

## How it showed

A second after the network had healed, replicas that take sums still lacked a saved update.

## Cause

The witnesses had fetched 67 updates straight from their publisher, so no switch had stamped them, and each had to be sent again. The overload had cut the pace to a tenth of a frame in a tick, and it grew back
by a few per cent at a time. The counts that were held back meanwhile were saved 650 ms after the healing, just after a rollup, and the next came too late.

## Fix

A stalled publisher whose updates the witnesses already have returns to the pace of an idle one, once nothing has queued for 200 ms.

## Test

Seed 1960 of `Runs/Seeds.KeepEveryPromise`.

## Cost

Such a publisher may send four frames in a tick into a link that is still too narrow, until the queue shows again.
