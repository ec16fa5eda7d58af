# 20702. While a carpet moves, the script lifts no ban, not even after a confirmed unban

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "promise", and it needs no fault. P11 says that a ban ends `linger_ms` after its flood, and that a confirmed unban holds. docs/responses.md says that an order takes effect at once.

The only output was a script that takes a second, which is a tenth of its default timeout. A carpet moved on to twelve new hosts each second. `tallycast unban` of another host exited with 0, and said that the host was no longer banned. In the next 35 s the script ran for 280 bans and for no unban at all. That host was still blocked, and so were 336 others that `bans` no longer listed. With two new hosts each second, there were 70 bans and 70 unbans.

`status` did name the overdue unban, but the operator has no way to get it run. The blocked hosts grow by eight a second for as long as the carpet moves. By the code, a ban by hand and any retry wait in the same way.

## Cause

This was read in the code. `Coordinator::scripts` in src/detector/bans/notifications.cpp sorts every flood's ban before all unbans and orders, however long those have waited. While floods bring bans faster than eight scripts can run them, nothing else gets a turn.

## Fix

Floods' bans, orders, other unbans and retries wait in four lines, and a free place goes to the line that has the fewest scripts running.

## Test

`Notifications.ACarpetKeepsNoUnbanOrOrderWaiting` failed before the fix. The finder's script passes.
