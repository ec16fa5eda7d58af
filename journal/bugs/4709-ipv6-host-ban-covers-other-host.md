# 4709. The ban of an IPv6 /64 blackholes other hosts that lie inside it and have no flood

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/ipv6_host_ban_covers_other_host.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `host_pps = 1000` and `host_v6_length = 64`. Give 2001:db8:0:1::53 a group with `host_pps = 900000`, and track 2001:db8:0:1::80/128. Flood 2001:db8:0:1::7.

Expected no blackhole over the two other hosts, which got no packet. The router got 2001:db8:0:1::/64. `ban_prefixes` was off. It showed in 2 of 2 runs.

## Cause

Read in the code. `TargetCounter::count` and `has_narrower_target` count those addresses as hosts of their own. `why_not_whole` (proof/wanted_bans.cpp) passes any prefix of the host's length without looking inside it.

## Fix

[An address's terms come from one place](../terms-by-address.md). A prefix is one host only if no tracked prefix, allowed address or other limit for hosts lies inside it. Otherwise the meters prove no ban, and the packets name the flooded addresses.

## Test

`BanRules.AnIpv6HostThatHoldsOthersIsNotBannedAsAWhole`.

## Cost

A flood that is spread over all of such a host is a spread flood on a prefix.
