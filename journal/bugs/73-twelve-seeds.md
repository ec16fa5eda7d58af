# 73. Twelve seeds of 100,000 fail, and witnesses keep too much memory

Status: partly fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

Seeds 40,000,001 to 40,100,000 on ec3b2a7 gave 12 failures, and a witness behind a policed link grew to 187 MiB. The case also covers the findings that the journal called open.

## Cause

Two seeds pinned bodies that could not be trimmed. In three, a replica waited for several timers in a row after losing its switch or leaf. In seven, a throttle made a node send too many pages, queries or resends.

## Fix

A witness past its limit takes only what its present goal needs, publishers ask for receipts sooner, and resends and repeated reads are rationed. The twelve were traced, but fresh seeds still failed in 0.5.0, 9 of 20,000 on 127f309, and some older findings were never traced. See [witness-memory](../witness-memory.md), [late-acknowledgments](../late-acknowledgments.md), [far-and-narrow](../far-and-narrow.md) and [seeds-0.5.0](../runs/seeds-0.5.0.md). What fresh seeds still find is in [bug 123](123-failing-seeds.md).

Before 0.13.0, [14 of 121,100 fresh seeds failed](../runs/release-checks-0.13.0.md#seeds), which is the rate of 0.4.0. In an hour's soak with narrow links and overloads, the witness that was never killed took at most 92 MiB.

## Test

- `Witness.OneThatCannotGetOneStreamDoesNotPileUpTheOthers` in `tests/sim/witness_test.cpp`
- `BackingOff.APublisherThatLosesItsLeafSoonHasReceiptsAgain` in `tests/sim/backing_off_test.cpp`
- `BackingOff.AFullSwitchDoesNotMultiplyALightPublishersUpdates` in `tests/sim/backing_off_test.cpp`
- `CatchingUp.AnAggregatorWhoseEchoesAreLostResendsFewPages` in `tests/sim/catch_up_test.cpp`

A seed replays only on its own commit, so the case has no script. The figure of 187 MiB was not reproduced.

## Cost

None was recorded.
