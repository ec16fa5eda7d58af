# 1373. An ingress reads as blind if `mirror_from` names a router that mirrors elsewhere

Status: fixed

## Found by

The outside check of the later fixes, run by a model.

## How it showed

One `[[input]]` named two routers by address, and each mirrored to an ingress of its own. Both ingresses reported `input_silent` for good while they counted everything. Release 0.5.1 did not.

## Cause

It came with the fix of [1291](1291-dead-tunnel-passes-for-live.md). Each ingress expects every router that is named by address.

## Fix

An ingress misses a router only if it has heard it since it started, or if it hears no router at all.

## Test

`Unwrapper.MissesNoListedRouterThatMirrorsElsewhere`, which failed without the fix. The script that first showed it passes.

## Cost

Of several routers that should mirror to one ingress, one that has sent nothing since the replica started is not reported, as in 0.5.1. The list does not say which ingress a router belongs to.
