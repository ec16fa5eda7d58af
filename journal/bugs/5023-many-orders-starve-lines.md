# 5023. A stream of bans by hand starves the JSON lines, and most of those bans are never logged

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/many_orders_starve_lines.py`.
Its kind is "loss", and it needs plain use.

## How it showed

64 clients ban addresses for a minute, about 70 a second in all. Then run `unban --all`.

A line for each confirmed ban. 3,055 of 4,078 and 3,153 of 4,100 never got one, in 2 of 2 runs on a busy host. At the end of the minute no actor's status named an overdue action. With no orders coming, another run wrote about 2,900 lines within 5 s.

## Cause

Partly a guess. `Actor::perform` (actor/actor_outputs.cpp) takes the actor's one lock again after each line, and competes with callers that each plan and copy all orders under it. The backlog is then dropped as in 5017. `Coordinator::arrears` forgets what is owed whenever the actor does not lead for a moment, which may explain the silence.

## Fix

Lines that are late are no longer dropped (see bug 5017). The writer takes the actor's lock once for a batch of lines, an order lets a step that is due go first, and a leader whose step came late remembers what it owes.

## Test

`BansThatComeAndGoWhileTheLinesStallAreLoggedLater` in tests/unit/act/notifications_test.cpp. No test covers the contention for the lock.

## Cost

An order may wait up to 100 ms for a step.
