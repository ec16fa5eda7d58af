# 4705. After one short flood, the usual traffic of a host with its own `host_pps` keeps it banned

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/busy_host_stays_banned_for_good.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Use the limits and the resolver of 4704, with `linger_ms = 3000`. Send the NTP flood for 2 s.

Expected the ban to end 3 s after the flood. It was still in force 28 s after. It is renewed for as long as the inputs see the host's usual traffic, as a mirror before the discard does. It showed in 2 of 2 runs.

## Cause

Read in the code. The inquiry follows the host by the prefix's `pps`, so its flood never ends. `Inquiry::convict` keeps the highest `proved` of all time, and `WantedBans::enter` (proof/wanted_bans.cpp) holds that old peak against `mbps` at each renewal.

## Fix

[An address's terms come from one place](../terms-by-address.md). The inquiry follows each address by its own figures, so its usual traffic does not keep its flood going.

## Test

`OwnTerms.TheUsualTrafficOfAHostWithAHighLimitGetsNoFilterAndRenewsNoBan`.

## Cost

A host that passes only its prefix's figure, and not its own, has no record as a victim.
