# 21204. Under a moving carpet, a large flood's script waits for about a linger

Status: open

## Found by

[A review of the fixes to detection and bans](../runs/review-detection-bans-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "promise", and it needs no fault. By docs/responses.md a proved flood is banned, and here the script was the only output. No page states a time for it, and `status` did say that runs were overdue, so this is the weakest kind of find.

The script took a second, and the linger was 15 s. A carpet moved on to seven new hosts each second. After 42 s another host got 100 times its limit. `bans` listed it, but its script ran only 14 s later. With three new hosts each second it ran at once.

This is new. Release 0.13.0 ran that script at once, and let the unbans wait. By the code, the wait grows to about the linger, which is a minute by default.

## Cause

This was read in the code. Since the fix of [20702](20702-carpet-starves-unban-scripts.md), `Coordinator::scripts` in src/detector/bans/notifications.cpp gives ended bans half of the eight places. So floods fall behind from four bans a second, where it took eight. Their line is in order of age alone, so the places go to small floods that ended long ago, before a large one that goes on.

## Fix

None yet. Floods that still go on could come first in their line, the largest first, as they do for routes.

## Test

`tests/open/cases/sight/unbans_delay_floods_script.py` shows it.
