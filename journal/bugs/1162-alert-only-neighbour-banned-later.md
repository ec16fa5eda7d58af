# 1162. After one unban, a neighbour's flood under `alert_only` is banned later

Status: fixed

## Found by

The outside check of the latest fixes to bans, run by a model.

## How it showed

An address was unbanned, and its /24 was made `alert_only`. A neighbour had a flood, and was banned with no traffic when `alert_only` was taken off.

## Cause

The fix of [1501](1501-watching-undoes-unban.md) judged the whole tracked prefix, and kept every proof for the linger.

## Fix

Where the rules ban nothing, only the proofs of unbanned floods are kept.

## Test

`test_an_unban_convicts_no_neighbour_under_alert_only` in `tests/cluster/test_unbans_slow.py`. The finder's script passes.

## Cost

None.
