# 1444. After an upgrade, the old bridge to ExaBGP ran on

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

After an upgrade from 0.5.1 by the changelog, a blackhole still stayed on the routers after its unban, though 0.6.0 had fixed that.

## Cause

`tallycast exabgp` is a child of ExaBGP, and no step of the upgrade restarted it.

## Fix

The guide's upgrade and the changelog say to restart ExaBGP. `status` still does not name the bridge's release.

## Test

None in the project, since it needs an earlier release. The finder's script passes with that step, which was its control.

## Cost

The routers' sessions with one host at a time end briefly.

## Tried

Nothing else.
