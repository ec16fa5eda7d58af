# 615. Offload below a bridge hid a flood

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

161,000 packets counted as 3,400, with no cause named.

## Cause

Only the named device was asked and set.

## Fix

The devices below it are found by netlink, and are set and watched too.

## Test

`Interface.TurnsReceiveOffloadOffAtThePortsBelowIt`. The script that first showed it passes.

## Cost

One netlink dump for each interface, twice a second.
