# 16515. Routers with full tables make ExaBGP lose its sessions, and every ban

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0.

## How it showed

Four FRR routers each sent 950,000 routes to an ExaBGP that had the file of `tallycast exabgp-config`. It grew to 2 GiB, and stood still for longer than the hold time. The routers lost the blackhole, and two minutes later lost it again.

## Cause

ExaBGP stores every route that it receives, unless it is told not to. Nothing here reads those.

## Fix

The file has `adj-rib-in false` for each router. A file from an earlier release must be written anew. The bridge does not refuse such a file, since that would take the bans from sites whose routers send nothing.

## Test

`ExabgpConfig.ItHasANeighbourForEachRouterAndRefusesWhatCannotWork` requires the line. The tester's script takes five minutes and 7 GiB, so it is not among the tests.
