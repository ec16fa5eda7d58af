# 4603. Hosts in an allowed prefix raise alerts

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/allowed_prefix_raises_host_alerts.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `host_pps`, and put a whole tracked prefix in `allow`. Send three times the limit to a host in it.

No alert should come. The host is flagged, and its prefix is flagged under a limit on a kind. An allowed address inside a tracked prefix is spared as it should be. The allowed host was not banned. It showed in 2 of 2 runs.

## Cause

`Ranges::spare` in src/detector/prefixes/matcher.cpp marks only allowed parts that are narrower than their tracked prefix. A whole prefix is spared by the rule `allow` for its key. `Tally::flush` counts hosts and kinds for every packet that is not marked, and never looks at that rule. This was read in the code.

## Fix

[An address's terms come from one place](../terms-by-address.md). The ranges of allowed addresses have no limits for hosts or kinds.

## Test

`TargetRanges.AnAllowedPrefixHasNoLimitsForHostsOrKinds`.

## Cost

The search for a packet's limits has up to two more edges for each allowed prefix.
