# 78. The backlog of a publisher that was briefly cut off bans a host

Status: fixed

## Found by

A check of release 0.4.0, run by a model. It was found by reading the code.

## How it showed

By the code, a publisher at 0.9 of the limit that was cut off for 250 ms would read as 1.13 times it.

## Cause

A gain in the totals was dated from the previous look unless the publisher had been called silent, which takes 300 ms.

## Fix

Each gain reaches back by 300 ms, and none counts for 300 ms after a publisher returns or holds counts back. See [rules-for-parts](../rules-for-parts.md).

## Test

- `Canvass.TheBacklogOfAPublisherThatWasNeverCalledSilentIsNoFlood` in `tests/unit/service/canvass_test.cpp`
- `Canvass.NorIsOneThatTakesSeveralLooksToArrive` in `tests/unit/service/canvass_test.cpp`

The case has no script of its own.

## Cost

A proof from counts alone takes longer.
