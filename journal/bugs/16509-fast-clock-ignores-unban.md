# 16509. An ingress whose clock is fast goes on dropping after an unban

Status: fixed

## Found by

A model that tested the responses of 0.13.0 with real frames.

## How it showed

One ingress's wall clock was 15 minutes fast. It still dropped 75% of a host's packets 10 s after a confirmed unban.

## Cause

The register dates an order by an actor's wall clock, and the ingress compared that with its own.

## Fix

An ingress reads no wall clock. An exemption counts from when it is first read, until an actor has dated it by steady clocks. See [Exemptions at an ingress](../exemptions-at-an-ingress.md).

## Test

`KnownOrders.AnExemptionLastsItsTimeWhateverTheWallClocksSay`, which is of new code. The tester's script showed the failure.
