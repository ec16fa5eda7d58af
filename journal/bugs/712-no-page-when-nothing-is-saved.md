# 712. Nothing pages while cut-off witnesses save nothing

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

Two witnesses were cut off and still scraped, and no rule paged. Nor did one when the JSON lines could not be written.

## Cause

The rule counted witnesses that were ready, which they stay. The other rule left one counter out.

## Fix

`TallycastNotSaving` also fires when fewer than two witnesses of a shard sync their logs, or no replica gets a receipt. Heartbeats keep both moving in
an idle cluster. `TallycastActionsFailing` counts failed lines, and `TallycastActionsOverdue` is new.

## Test

Three cases in `packaging/prometheus/alerts_test.yml`. The finder's script now passes.

## Cost

None.
