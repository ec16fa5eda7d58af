# 761. Victims past an ingress's quota are never banned

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

Behind one ingress, 150 heavy victims in a /16 hid 20 lighter ones for good, and `status` was silent.

## Cause

An ingress lists its busiest addresses up to a quota, proved or not.

## Fix

Proved victims no longer use up the quota: an actor asks for twice as many more sums as they took in the last answer, up to 8,192. If they
still fill an answer, `status` names the prefix.

## Test

`Inquiry.LighterVictimsAreProvedThoughHeavyOnesFillAnIngressesQuota`.

## Cost

Answers grow with the number of victims. The call's format is the same.
