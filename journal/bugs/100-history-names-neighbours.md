# 100. `attacks` shows a ban beside innocent neighbours

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

After a flood on one host of a busy /24, "ban, blackhole" stood beside three other addresses.

## Cause

Findings took their stretch of time from the whole prefix, and named its busiest addresses.

## Fix

A convicted address's own packets choose the stretch, and `attacks` names the banned addresses. See [rules-for-parts](../rules-for-parts.md).

## Test

- `test_a_victim_in_a_busy_prefix_is_named_and_banned_again_after_an_unban` in `tests/cluster/test_orders.py`

The finder's script was run on 0.5.0 before its later fixes, on a loaded machine. It passed.

## Cost

None was recorded.
