# 753. With the default route tracked, a stranger's address can be banned by hand

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

With 0.0.0.0/0 tracked, `ban` took any address, and the route went out.

## Cause

Only alerts were checked for resting on the default route alone.

## Fix

The check that every ban passes no longer counts the default route as tracking an address.

## Test

`tests/unit/service/inquiry_test.cpp`. The finder's script now passes.

## Cost

Such a ban that is in force is lifted at the upgrade.
