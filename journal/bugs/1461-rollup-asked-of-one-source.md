# 1461. A replica asks only the sender for a rollup's last pages, and then needs a whole rollup

Status: fixed

## Found by

The simulator, once another change had moved its random draws.

## How it showed

At 15% loss, a replica had 497 of 501 pages. It asked the sender for the rest 24 times in vain, dropped the rollup, and fell a second behind.

## Cause

A peer was tried only when no request was open. Two requests that overlapped kept one open throughout.

## Fix

A peer is also tried when nothing has been answered for two timeouts.

## Test

Seed 2 of `LossyRollups.NoReplicaFallsBehindWhenDelaysVaryWidely`.

## Cost

None.
