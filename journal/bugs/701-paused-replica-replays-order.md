# 701. A replica that wakes from a pause carries out an old order

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

`tallycast ban` gave up on a paused replica and succeeded at the next. The ban was lifted. The first replica woke, found the call in its socket, and
banned the address again.

## Cause

The board kept only the latest request of each prefix, so an older one looked new.

## Fix

Each request has a record of its own, with its outcome. Refusals are recorded too, or a refused unban could take effect later. The newest 512 are also
in the backup. Before it takes an order, an actor makes a round trip to the others, so it knows the requests that they have answered.

## Test

`ARetryUndoesNoLaterOrder` and the seeded `UnderRandomFaultsRetriesAndOldDisksTheLastConfirmedOneStands` in `tests/unit/act/orders_test.cpp`. The
finder's script now passes.

## Cost

One more round trip for each order. Only the last 10,000 requests are remembered. A client that sends no `request` and gives up cannot know whether
its order will still be carried out.
