# 1311. `bans` and `attacks` give a cut-off replica's old view as the cluster's

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

With the first replica's host cut off, `bans` listed a lifted ban and lacked two others, and `attacks` listed none. Neither warned.

## Cause

These answers, and that of `/v1/peaks`, did not say whether they were fresh, so the commands took the first.

## Fix

They have `fresh`. An actor's is false while it hears neither most of the actors nor the backup. Replicas and commands prefer a fresh answer, and
`bans` and `attacks` warn if there is none.

## Test

`test_an_actor_that_is_cut_off_says_that_its_lists_may_be_out_of_date` in `tests/cluster/test_orders.py`.

## Cost

One more field in three answers.
