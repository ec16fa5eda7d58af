# 16106. Without the way to one of two switches, no alert or ban ended

Status: fixed

## Found by

A model that checked records of 0.13.0 against every promise.

## How it showed

With aggregators and a limit for hosts, a replica that was cut from switch 1 kept its alerts and bans for the whole cut, and called itself blind. A cut from switch 0 did no harm.

## Cause

Lists take the switches in turn by one counter. Each round made two lists, of keys and of targets, and a burst took the side of its first frame. So every list went through the same switch.

## Fix

Each variable counts its own lists, and each frame goes by its own list's number.

## Test

`RateSender.EachSwitchCarriesListsOfKeysAndOfTargets` failed before. The first script passes.
