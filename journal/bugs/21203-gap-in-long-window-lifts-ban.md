# 21203. After a gap in a long window, a host's ban is lifted during its flood

Status: open

## Found by

[A review of the fixes to detection and bans](../runs/review-detection-bans-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "promise", and it needs one fault. P11 says that a ban ends once the flood's ingresses have been heard without it for `linger_ms`.

A host got a steady 1.2 times its limit, with a window of 20 s and a linger of 5 s. Its ingress was cut from the switches for 8 s. The ban was lifted 5 s after the cut had healed, and came back 12 s later. Meanwhile the alert was active, and `status` called the ingress silent. With no cut the ban stayed.

Release 0.13.0 has it too, and there the alert also ends. The fix of [16206](16206-gap-in-long-window.md) mends the alert and the report, but not the ban. It needs a linger that is shorter than the window, which `check` accepts. In one run that also had a flood under a prefix's limit, that flood's ban stayed.

## Cause

This was read in the code. `Outlook::heard` in src/detector/alerts/outlook.cpp gives the lessor only the `blind` ingresses. `Doubts::add_to` in src/protocol/fast/meter/doubts.cpp keeps a gap for the length of the window in `silent` alone. So the linger runs while every window still holds the gap, and no reading renews the lease.

## Fix

None yet. A lease's linger could begin only a window after its carriers were last doubted. Or a linger that is shorter than the window could be refused.

## Test

`tests/open/cases/sight/gap_in_long_window_lifts_ban.py` shows it.
