# 1338. An unbanned flood is banned again if its sFlow is lost and its ingress restarts meanwhile

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model.

## How it showed

The sFlow of an unbanned flood was lost. After 4 s its ingress was restarted, and 2 s later the sFlow returned. The victim was banned, in 3 runs of 3.

## Cause

It is a gap in the fix of [1213](1213-lost-samples-undo-unban.md). Only the ingress's memory knows since when datagrams were lost.

## Fix

None has landed.

## Tried

An ingress that first heard a running exporter over 1.25 s after its own start reported an outage of unknown length, and the actors took any flood that
showed then for the unbanned one. The finder's case passed, in 2 runs of 2. But when the flood had really ended, its exporter had nothing to send, and the ingress
restarted before the next flood, that one was not banned, in 2 runs of 2. Without the change it was. That only trades one wrong answer for another.

A restarted ingress cannot tell the two apart. It would have to keep each exporter's last sequence number on its disk, which was not tried.

## Test

The case `samples_lost_over_restart` of `tests/open/cases/unbans_misplaced.py` is expected to fail.

## Ended in 0.7.0

An unban is now an exemption for a stated time, so nothing decides whether two floods are the same: [orders-in-the-register.md](../orders-in-the-register.md). `tests/unit/act/exemptions_test.cpp` and `tests/cluster/test_hidden_floods_slow.py` test that.
