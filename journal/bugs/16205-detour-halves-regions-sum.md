# 16205. While one ingress used another region's core, floods through its region read half their size

Status: fixed

## Found by

A model that tested detection on 0.13.0, with real processes.

## How it showed

One of a region's two ingresses was cut from its core. All ten floods of 1.8 times the limit through both were missed, and a live alert ended.

## Cause

A region's sum is the greatest that any meter has. That is a lower bound, but a poor one when the meters hear different ingresses.

## Fix

A tick is labelled with its *detour*: zero while its replica's own pair of switches works, and otherwise a digest of the switches in use. Sums are kept apart by that label, and added. Any label is safe, since it travels with the tick and its repeats.
The words of two meters are joined too, if one hears only ingresses on a detour. So neither ingress is called silent.
The 300 ms that a replica sends again as it turns keep their old label, and can still read low.

## Test

`AFloodIsAddedUpThoughOneOfItsIngressesUsesAnotherRegionsCore` failed before. `AnIngressOnADetourIsHeard` has the report. The first script passes.

## Cost

Two bytes in each signal and each head.
