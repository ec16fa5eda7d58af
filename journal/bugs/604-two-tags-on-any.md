# 604. On `any`, frames with two tags counted for their source or for nobody

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

QinQ frames never counted for their destination.

## Cause

In cooked mode Linux gives the type of the load but leaves the inner tag in front of it.

## Fix

`any` is refused as an input. In a cooked capture file, a frame that is not sound as it stands but is sound behind one tag counts as that.

## Test

`Packet.ACookedFrameThatKeepsItsInnerTagCountsForItsDestination`. The script that first showed it passes.

## Cost

None was measured or is expected.
