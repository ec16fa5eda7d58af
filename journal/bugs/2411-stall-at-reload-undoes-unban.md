# 2411. A stall beside a reload that lets a flood pass undoes its unban

Status: fixed

## Found by

A fixer, who read the code after the `limit` case of `tests/cluster/test_hidden_floods_slow.py` had failed once at a load above 100.

## How it showed

In simulated time, an unbanned flood was banned again when the rules that had let it pass were taken back, in each of four cases:

1. Its ingress was stalled as those rules came.
2. Its ingress stalled as they went.
3. One actor heard of the unban only after its own reload.
4. One actor flagged the flood only after the others had reloaded. [2412](2412-doubt-never-ends.md) hid this case if the unban came early.

The failure of the cluster test left no logs, and has not been reproduced. It is not known whether it was one of these.

## Cause

The docket decided once, at the reload, whether the rules hid a flood. It asked for an unban that it already knew, and for evidence from the last 2 s.
A blind spell and a spell of such rules did not join. And a late actor dated its flood only by wishes that were renewed after it had flagged it.

## Fix

The docket notes since when the rules have let a flood pass, and decides at each review. A blind spell that begins as those rules go prolongs
their spell. An unbanned wish that the rules do not uphold dates any flood that was flagged within 2 s of its last sight.

## Test

The four tests `Unbans.OneHoldsIf...` in `tests/unit/act/unbans_test.cpp`.

## Cost

If a flood was not seen to end, and an ingress goes out of sight within 3 s of a reload, a flood that shows as that ingress returns passes for it.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
