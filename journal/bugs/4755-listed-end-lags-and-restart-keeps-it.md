# 4755. A restart as a flood ends takes up to an eighth of `linger_ms` off its ban

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/listed_end_lags_and_restart_keeps_it.py`.
Its kind is "promise", and it needs plain use.

## How it showed

With one actor and `linger_ms = 600000`, flood a host for 21 s. Stop and start the actor as the flood ends.

Expected `ends` to be 600 s after the flood. It was 20 s earlier. It showed in 2 of 2 runs.

## Cause

Read in the code. `Coordinator::is_news` (bans/coordinator.cpp) rewrites a wish only once its end has moved by an eighth, and a clean stop does not write the true one.

## Fix

A wish is renewed each second, so a restart takes about a second off. Past a hundred floods at once, it waits 10 ms for each of them, up to the old eighth. An actor that stops first writes the true ends, so only a crash of every actor loses that much. See [stored proofs](../replaced/stored-proofs.md).

## Test

`StoredProofs.ABanLastsForThePresentLingerFromItsFloodsLastSecond` in tests/unit/service/stored_proofs_test.cpp. `AnActorThatStopsStoresTheTrueEndsOfManyFloods`, beside it, fails when a stop is not heeded.

## Cost

More writes to the board while a flood goes on.
