# 90. No rule pages when every replica is dead, and hardware offload stays on

Status: fixed

## Found by

A check of release 0.4.0, run by a model. Part of it was found by reading the code.

## How it showed

With every replica dead, Prometheus paged nobody. By the code, `rx-gro-hw` also stayed on and merged packets.

## Cause

No rule covered the absence of all replicas, and only the other two kinds of receive offload were turned off.

## Fix

`TallycastNoReplica` pages when no replica is ready. The program and the guide's `ethtool` line turn `rx-gro-hw` off.

## Test

`packaging/prometheus/alerts_test.yml` checks the rule. No test covers `rx-gro-hw`.

The case has no script of its own.

## Cost

Operators must load the new `alerts.yml`, and extend their `ethtool` line.
