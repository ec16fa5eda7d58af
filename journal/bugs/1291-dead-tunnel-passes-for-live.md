# 1291. A dead mirror in a tunnel passed for live if the collector's own address was tracked

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

The router stopped its ERSPAN, and the collector still got two packets a second of its own. Detection stayed `full` for the 20 s of the run. It is what was left of [611](611-dead-mirror-passes-for-live.md).

## Cause

Any packet to a tracked prefix counted as a sign of life. Nothing watched the tunnel, or each router that feeds it.

## Fix

`Unwrapper` follows the copies of each router. One whose copies are overdue is reported as `input_silent`, and so is a tunnel that has brought none. See also [1373](1373-mirror-named-elsewhere.md).

## Test

`Interface.NamesARouterWhoseCopiesStopThoughOtherTrackedTrafficComes`, which failed without the fix. The script that first showed it passes.

## Cost

One more lookup for each copy, among at most 256 routers. A router that is retired within a listed range is reported for a day, or until the replica restarts.
