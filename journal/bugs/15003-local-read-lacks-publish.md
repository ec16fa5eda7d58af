# 15003. A local read lacked a publish that an earlier answer had shown

Status: fixed

## Found by

The outside check of 0.12.0, with tests/history/heavy.py. The promise and the check were then narrowed to fit, and a model that listed the known faults of 0.13.0 gave it this number.

## How it showed

At a replica that takes sums, `read` showed a publish in one key. A later `read_local` of another key of the same publish lacked it. P2 says that each answer contains all that the one before did.

## Cause

Since [1401](1401-local-read-behind-read.md), a local read was compared only with the earlier answers for its own keys.

## Fix

It is refused while the replica's own totals lack anything that an earlier answer showed, in any key of that variable and shard. [The design](../local-reads-in-order.md) has the options and the cost.

## Test

`Sums.ALocalReadIsRefusedOnlyWhileItLacksWhatAnEarlierAnswerShowed` in tests/unit/library/sums_test.cpp. It replaces the test of 1401, which required the wrong answer. tests/history/heavy.py again holds local reads to all earlier answers.
