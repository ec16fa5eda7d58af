# 1211. A restarted actor that is also the ingress bans an unbanned flood again

Status: fixed

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

In 3 of 3 runs it ran the script and announced the route, and took both back 0.1 to 0.5 s later.

## Cause

While it was away, the other actors took the silence for the end of the flood, and its own new proof for the next one. More widely, an actor took
any gap in its evidence for a lull, and each new alert for a new flood.

## Fix

There is one rule: a flood that vanished as sight of it was lost, and shows within 3 s of its return, has gone on. Any other flood is new after
2 s under the limit. `Sight` keeps each ingress's latest blind spell: it was silent, did not answer, or reported lost input. Only a spell that is
over counts, and only for an ingress that carries the flood. `Coordinator::flood_began` holds that against the latest wish on the board.
An actor that has restarted cannot know when a spell began, so an unbanned wish does not say `lingers` while its flood is out of sight.
The date spreads to all actors, so a guess waits 1 s for one that saw more.

Two things cannot be known. If the flood ends and the next begins within one blind spell, the next passes for the unbanned one. And after
`linger_ms` with no sign of the flood, the unban is spent.

## Test

`test_an_unban_holds_through_a_restart_of_an_actor_that_is_the_ingress` in `tests/cluster/test_hidden_floods_slow.py`. `tests/unit/act/unbans_test.cpp`
has a seeded test with all of these faults, in both directions.

## Cost

An idle actor wakes every 400 ms. A flood that returns within 2 s of an unbanned one is that flood even under a new alert.
