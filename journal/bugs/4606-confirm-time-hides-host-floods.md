# 4606. A longer `confirm_ms` hides short floods on hosts

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/confirm_time_hides_host_floods.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `host_pps` and `confirm_ms = 10000`. Give 20 hosts twice their limit for 30 ms.

All should be flagged, as their prefixes are under an equal limit. Most are not, while `detector_host_sure_percent` is 115. With 30,000 ms, none of 20 floods at three times the limit was flagged. With 2,000 ms, about 40 of 200 floods at 1.15 times the limit were missed in each of two runs. As many were missed with the default and `tick_ms = 25`. It showed in 2 of 2 runs.

## Cause

`TargetMeter::Run::admit` in src/protocol/fast/meter/target_meter.cpp first offers a record to the limit that proves bans. If that bucket swallows it, the `continue` keeps it from the alert's limit too. The bucket holds 1/128 of what the limit allows in `confirm_ms`. By default that is 7.8 ms of a window of 20 ms, where the stated shortfall is 1/64. This was read in the code.

## Fix

A meter offers each record to the alert's limit, whatever the bucket of the proof's limit did with it.

## Test

`TargetRules.TheLongWindowOfAProofHidesNothingFromAnAlert`.

## Cost

Each record of a light host now visits two buckets. Under a low limit, a scan takes more keys. Neither was timed.
