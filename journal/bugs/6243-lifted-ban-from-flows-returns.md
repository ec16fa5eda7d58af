# 6243. A ban from flow records that a higher limit lifted comes back with the old limit

Status: fixed

## Found by

The outside check of stored proofs, run by a model.

## How it showed

Its kind is "wrong". A ban that rules lift needs a new flood to come back (docs/actions.md). One record of 30 s gets a host banned. Raise the limit, and put it back 5 s later.

Expected no ban. It came back, in 1 of 1 runs. Release 0.9.0 has it too, in 1 of 1. The control was not run.

## Cause

A guess: the flood counts as going on until its next record is due, so `WantedBans::configure` keeps its entry.

## Fix

What rules have refused is wanted again only for traffic after that, whenever the next report is due. See [lifts](../replaced/lifted-for-good.md).

## Test

`ChangedRules.ALiftedBanDoesNotComeBackWhileItsNextReportIsDue` failed before the fix. The first case is tests/open/cases/proofs/lifted_ban_from_flows_returns.py (in commit 869ac3d8).

## Cost

A flood from flow records that does go on is banned again only at its next record.
