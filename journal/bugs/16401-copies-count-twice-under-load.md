# 16401. A router with two addresses counts twice once its replica is busy

Status: fixed

## Found by

A model that tested the inputs of release 0.13.0, with the script `inputs/copies_count_twice_under_load.py`.

## How it showed

A router's second address brought each sample 0.9 s after the first, while 200 other routers sent 300,000 samples a second. Its 2,904 packets counted as 5,808, with no report, and traffic under the limit was banned.

## Cause

All routers shared one memory of the last 100,000 to 200,000 samples, which at that pace reached back half a second.

## Fix

Each router has its own memory, which lasts by time. A router that overflows its own proves no ban, and is named in `status`. See [the design](../routers-at-their-limits.md).

## Test

`TwoAddresses.CountOnceHoweverBusyOtherRoutersAre` puts 250,000 records of another router between two copies. `Remembered.LastsItsTimeUpToItsLimitAndThenSaysThatItForgot` and the other tests of `TwoAddresses` try the limit.

The first script could not judge in six runs on a busy machine, since the socket overflowed, as it then did under 0.13.0 too. A copy that goes on after drops had none in two runs, and was exact in both, where 0.13.0 counted twice.
On a quiet machine the first script itself then passed twice, and showed the bug once under 0.13.0 between those runs.
