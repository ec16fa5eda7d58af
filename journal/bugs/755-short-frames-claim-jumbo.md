# 755. Short sFlow frames that claimed 9,216 bytes got a host banned (also 146)

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

31 Mbit/s were flagged and banned against a limit of 1,000.

## Cause

An exporter's lengths were distrusted until it had reported a frame of over 132 bytes, and the IP header was believed in their place.

## Fix

Any frame that is longer than its sampled header shows that the lengths are true. Where a length is only stated, as in cut ERSPAN copies and first fragments too, a ban rests on the bytes that were seen, and `status` says so.

## Test

`SflowExport.ALengthAboveItsHeaderShowsThatLengthsAreTrue` and `SflowExport.ALengthThatIsOnlyStatedProvesNoBanAndIsReported`. The script that first showed it passes.

## Cost

Behind such an exporter or mirror, a flood is banned by `pps` but hardly by `mbps`. It is still flagged by either.
