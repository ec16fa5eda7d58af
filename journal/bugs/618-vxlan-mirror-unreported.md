# 618. A VXLAN mirror to a tracked address was not reported

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

A flood inside it was missed, with no cause named.

## Cause

Only ERSPAN was reported when the outer address matched.

## Fix

`TunnelWatch` reports any tunnel to one address that is over 99% of an input.

## Test

`Replay.NamesAnyTunnelThatIsNearlyAllOfAnInputButNoFloodThatLooksLikeOne`. The script that first showed it passes.

## Cost

A GRE or VXLAN flood that is over 99% of an input's packets is reported in the same way. It is still counted and banned.
