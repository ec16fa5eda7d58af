# 4612. Limits for hosts ignore published counts, and nothing says so

Status: open

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/published_host_flood_unseen.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Track a /32, set `host_pps`, and publish 100 times that for it with exact times.

The host should be flagged, or status should say `host_limits`. The answers say `in_rates`, no alert comes, and status says `full`. It showed in 2 of 2 runs.

## Cause

Only `Tally::flush` feeds the `TargetAdder`. `CountsApi::publish` in src/detector/node/counts_api.cpp neither does that nor notes the omission. This was read in the code.
