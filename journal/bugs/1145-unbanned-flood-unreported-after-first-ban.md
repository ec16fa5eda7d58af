# 1145. Once an attack has had a ban, `status` never says that it goes on unbanned

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

An attack on one address was banned, and then spread over its /24. The ban lapsed, the flood went on, and `status` said that nothing was wrong.

## Cause

The report was left out for any attack that had ever had a proved victim.

## Fix

It is left out only until the linger of the last proved victim has ended.

## Test

`test_a_flood_that_spreads_after_its_first_ban_is_reported` in `tests/cluster/test_unbans_slow.py`. The finder's script passes.

## Cost

None.
