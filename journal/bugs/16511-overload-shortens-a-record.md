# 16511. An overloaded ingress gives wrong records of attacks, with no missing ingress

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0.

## How it showed

One host's flood came faster than the replica could read. Another customer's steady flood of 100,000 packets a second was recorded at 56,000 to 75,000, or too short, or twice. No record named a missing ingress.

## Cause

Frames that the kernel thins out or drops give no samples, and the frame that stands for them has no weight. Nothing told the actors.

## Fix

The sampler keeps the times of its latest spell of losses, and each piece that overlaps it says so. Datagrams that a listener's socket drops count too, which no test shows. The record then names the ingress. Its figures can still be too low, and what the meters counted beyond the samples is still a second record with no victim, which names the ingress too.

## Test

`Records.AnIngressThatLosesPacketsIsNamedAsMissingOnlyForThatTime`. The tester's script passes.
