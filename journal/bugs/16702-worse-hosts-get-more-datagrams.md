# 16702. The worse the hosts, the more the cluster sends to them

Status: open

## Found by

A model that ran 0.13.0 on 45 machines of 8 cores, with 400 replicas.

## How it showed

In the three runs of [16701](16701-carpet-hides-floods-on-idle-cores.md), each replica got 23, 37 and 75 datagrams in a tick, against 8 in health.

## Cause

It is a guess that replicas which lose frames take every repeat, and leave their leaves for the switches, which adds to the load that made them lose frames.

## Fix

None yet.

## Test

None judges the datagrams. `scenarios/thin-leaves.toml` shows their growth when cores are short too.
