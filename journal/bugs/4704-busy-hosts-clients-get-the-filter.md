# 4704. A Flowspec rule discards the usual traffic of a host that has its own high `host_pps`

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/busy_hosts_clients_get_the_filter.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Set `pps = 500`, `mbps = 5` and `flowspec`. Give a resolver `host_pps = 900000`, as the manual's example does, and send it 2,000 pps of DNS. Add 17 Mbit/s of NTP.

Expected one rule, for UDP from port 123. The router also got a rule that discards UDP to port 53, which is all of the resolver's service. It showed in 2 of 2 runs.

## Cause

Read in the code. `Inquiry::convict` gives `FilterChoice` the prefix's whole allowance. `BanRules::left_for` takes the host's own unit out only later, in `WantedBans::enter`, and only to decide whether there is a ban at all.

## Fix

[An address's terms come from one place](../terms-by-address.md). The inquiry holds each address to its own figures, in the choice of filters too.

## Test

`OwnTerms.TheUsualTrafficOfAHostWithAHighLimitGetsNoFilterAndRenewsNoBan`.

## Cost

An actor looks up the terms of each address that it follows.
