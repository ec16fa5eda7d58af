# 754. With `inside`, a sender picked who was counted and banned (also 138)

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

GRE packets to one host got the host inside them banned, or hid the flood.

## Cause

One packet made its two ends pass for a mirror, for good.

## Fix

`mirror_from` and `mirror_to` name a mirror's ends, and nothing is learned. Without them a packet to a tracked address counts for that address. What other packets carry is counted but proves no ban, and `status` says so.

## Test

`Unwrapper.AFloodThatLooksLikeTheTunnelCountsForItsVictim`, `Unwrapper.OnlyTheNamedEndsMakeACopyThatCanProveABan`, and the ERSPAN test in test_inputs.py. Both scripts pass.

## Cost

Inputs with `inside` ban nobody until their ends are named.
