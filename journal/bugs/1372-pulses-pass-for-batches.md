# 1372. A flood that pulses once a second passes for an exporter's batches

Status: fixed

Release 0.7.0 ended it at its root: see [stating-sflow](../stating-sflow.md#intervals). The rest describes earlier releases.

## Found by

The outside check of the later fixes, run by a model.

## How it showed

Five times the limit passed for 100 ms of each second, through an otherwise quiet router that sent each sample at once. Two pulses of 15 were flagged, where 0.5.1 flagged all. Detection did say `long_ticks`, with a sure rate of 84 times the limit.

## Cause

It came with the fix of [1215](1215-paced-batches-pass-for-lulls.md). `Batches::begin_spell` takes any spell that recurs each second for a batch, and spreads it over the second.

## Fix

Other traffic tells the two apart. A timer may be late, but it is not early, and sends no lone datagram between two beats. After either, a beat of one second counts for nothing for a minute. A rush still shows a batch.

**It still shows at a router that has sent nothing off the beat for a minute.** Once the pulses are taken for batches, a sample in the first half of their second passes for the rest of a batch, so only one in the second half ends that.

## Test

`ExporterClock.PulsesAreNoBatchesAtARouterThatHasSentOffTheirBeat` and `NorOnceItDoesSoAfterTheyWereTakenForBatches` fail without the fix. `PacedBatchesStayKnownThoughTheirTimerIsLateOrHasLittleToSend` guards the other side.
With one untracked sample 3.4 s before the first pulse, the finder's script flagged 15 of 15. Unchanged, its router sends nothing else, and it still flags 2 of 15: `tests/open/cases/pulses_taken_for_batches.py` is expected to fail.

## Cost

An exporter that paces every batch, and whose timer has strayed in one of those ways, is dated as in 0.5.1 for a minute. It may raise false alerts then, with `sflow_slow_batch`.

## Tried

No fix is possible for the rest. In one history, a router sends each sample at once, and carries 5 times the limit for 100 ms of each second. In the other it carries a steady half of the limit, and sends what it holds each second, a datagram every 2 ms.
The uptime is that of sending in both. The pool grows by the sampling rate with each sample in both, and a sample has no time of its own. P8 demands a flag in the first, and forbids one in the second.

The missed flag is the lesser error. P9 provides for it: `status` gives `long_ticks` and a sure rate that is true, and pulses whose mean is over the limit are still flagged. It takes a router with no other traffic, and a period within 25 ms of a second.
The other choice would flag every prefix over a tenth of its limit, each second, for as long as that exporter runs. No promise allows for that, and it would bring back the false sure rate of [1219](1219-false-sure-rate-of-paced-batches.md).
