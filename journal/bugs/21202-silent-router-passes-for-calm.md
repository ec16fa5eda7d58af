# 21202. An alert ends as calm when its flood's router falls silent

Status: open

## Found by

[A review of the fixes to detection and bans](../runs/review-detection-bans-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "wrong", and it needs one fault. docs/detection.md says that an alert ends when the rate is proved to be under the limit, and otherwise has `lost_sight`.

One router reported a steady flood of ten times the limit in flow records, with a timeout of 10 s. The hold and `silent_after_ms` had their defaults. Its datagrams then stopped. The alert ended 9 s later with `lost_sight` false, while detection was still called full. When the router's replica was killed instead, `lost_sight` was true.

Release 0.13.0 ends the alert as early, and has no `lost_sight`. docs/promises.md allows for the time until a silence shows, but only for bans.

## Cause

This was read in the code. `AlertBook::judge_end` in src/detector/alerts/alert_book.cpp waits for a window, the hold and one interval, which is about a timeout and 2 s. A router's silence becomes a doubt only after 1.25 timeouts and 2 s, and that doubt is dated when it is noticed. So with the default hold the end always comes first. By the code, the same holds for any input whose `silent_after_ms` is longer than that wait.

## Fix

None yet. Calm could count only up to the time at which each of the flood's inputs was last heard. Or the wait could be at least the `silent_after_ms` of the flood's ingresses, as the least linger is.

## Test

`tests/open/cases/sight/silent_router_passes_for_calm.py` shows it.
