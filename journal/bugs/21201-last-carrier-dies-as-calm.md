# 21201. An alert ends as calm when the only ingress that still carries its flood dies

Status: open

## Found by

[A review of the fixes to detection and bans](../runs/review-detection-bans-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "wrong", and it needs one fault. docs/detection.md says that an alert has `lost_sight` if the flood's ingresses go unheard.

A flood of 200 times the limit entered by one ingress for 8 s. It then went on through another alone, at three times the limit, which kept the alert for 10 s. That ingress was killed, and the alert ended with `lost_sight` false. When the first part was as small as the second, `lost_sight` was true.

A flood takes this shape when all routers but one have the blackhole. Release 0.13.0 has no `lost_sight`, so only the false claim of calm is new.

## Cause

This was read in the code. `AlertBook::Active::enters_by_doubted` in src/detector/alerts/alert_book.cpp ignores doubted ingresses that carried under 5% of the flood. Those shares are of everything since the flood began. The dead ingress had 2% of that, and all of the last 10 s. [Bug 20708](20708-sixth-ingress-holds-no-ban.md) is the same mistake in bans.

## Fix

None yet. The shares could be those of the time when the flood was last over its limit.

## Test

`tests/open/cases/sight/last_carrier_dies_as_calm.py` shows it.
