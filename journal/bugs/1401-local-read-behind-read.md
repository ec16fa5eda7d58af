# 1401. With sums, `read_local` can be behind an earlier `read`

Status: fixed

## Found by

A review of the answers' order against P2.

## How it showed

A `source=local` read just after an ordinary one gave a lower total in 20 of 20 rounds. That breaks P2.

## Cause

`read` may be answered by an aggregator, while the replica's own totals wait for the next rollup.

## Fix

The replica remembers the last total that `read` gave for each key, until its own totals are proved to hold that answer. Meanwhile a local read
is refused if its total for one of those keys is different. So no total that a client sees ever goes back. A key that was not read can still be older than one that was.

[15003](15003-local-read-lacks-publish.md) replaced this fix and its first test.

## Test

- `Sums.ALocalReadIsRefusedOnlyWhileItIsBehindAnEarlierReadOfItsKeys` in `tests/unit/library/sums_test.cpp`
- `test_a_local_read_is_never_behind_an_earlier_read` in `tests/cluster/test_sums.py`
- Both history checkers now hold local reads to all earlier answers.

## Cost

A busy key that any client of the replica reads several times a second cannot be read locally there, and neither can a list that includes it.
Each key that was read takes about 50 bytes, until its segment of 32,768 keys has gone unread for a rollup.

## Tried

Waiting for the next rollup would break the promise that `read_local` never waits. Raising single keys would give totals that belong to no instant.
Refusing until the own totals hold the whole of the last answer would leave a program that mixes the two calls with no local reads at all.
