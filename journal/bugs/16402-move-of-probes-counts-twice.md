# 16402. A move of a router with several probes counts twice

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/move_with_several_probes.py sflow`.

## How it showed

Three sFlow probes shared a sub-agent, had started within 2 s, and sent the same datagrams to both replicas. At a move, 90 samples of five routers counted twice and 200 were lost, with no report.

## Cause

The cut had one last number for each sub-agent. A datagram from before the cut was compared with another probe's, and passed for one that had overtaken it.

## Fix

The cut has the end of each process's stream. The new owner knows its own stream by having had that very datagram, and any other must follow all ends that may be its own. See [the design](../routers-at-their-limits.md).

## Test

`Routers/Probes` moves such probes with ports of their own, with addresses of their own and behind one relay. `SeededOwners` has two more tests whose routers all have several. The first script passes.
