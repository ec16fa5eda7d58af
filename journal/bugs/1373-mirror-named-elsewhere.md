# 1373. An ingress reads as blind if `mirror_from` names a router that mirrors elsewhere

Status: open

## Found by

The outside check of the later fixes, run by a model.

## How it showed

One `[[input]]` named two routers by address, and each mirrored to an ingress of its own. Both ingresses reported `input_silent` for good while they counted everything. Release 0.5.1 did not.

## Cause

It came with the fix of [1291](1291-dead-tunnel-passes-for-live.md). Each ingress expects every router that is named by address.

## Fix

None has been tried.

## Test

`tests/open/cases/mirror_named_elsewhere.py` is expected to fail.
