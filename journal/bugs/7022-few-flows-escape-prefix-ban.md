# 7022. A spread flood of few large flows is not banned until 32 records have come

Status: fixed

## Found by

The outside check of clients and connectors, run by a model.

## How it showed

Its kind is "promise". With `ban_prefixes`, addresses that are over the limit only together get the narrowest prefix that holds 90% of their traffic (docs/actions.md).

Set `pps = 10000` and `ban_prefixes = true`. Three hosts get 5,000 pps each, in one flow each, which unsampled NetFlow 9 reports every 5 s.

Expected a ban as soon as for the same packets in ten flows for each host, which took 13 s. The prefix was flagged, and the ban came after 57 s in one run, and not within 45 s in another.
With a timeout of 10 s, two hosts at 7,500 pps each had no ban after 125 s and 140 s, and eight such hosts waited for 44 s. The same traffic in short records was banned after 11 s and 6 s. Meanwhile `status` says that nothing is banned, as no address is proved to be over the limit.

## Cause

Read in the code. `Inquiry::judge_spread` (proof/inquiry.cpp) wants `kFewSamples / 2` samples in the flood's stretch, and a record is one sample however many packets it has measured. So the wait is 32 timeouts divided by the number of flows. By that rule, three flows with a timeout of a minute wait for 11 minutes.

## A fix that was taken out

Commit 1cf82333 let fewer records do if they had measured at least 32 packets, and covered the longest of their intervals. The choice then had to be clear, which meant that the same prefix was also the narrowest with 80% of the traffic.

These are 400 simulated floods of 2 to 8 flows, beside distant neighbours that had 2 to 9% of the traffic.

| rule | mean wait, in timeouts | bans that took in a neighbour |
| --- | --- | --- |
| 32 records, as before | 7.6 | 19 |
| Count the measured packets | 3.1 | 38 |
| Also cover one interval | 3.2 | 39 |
| Cover three intervals | 5.2 | 30 |
| One interval and a clear choice, which was chosen | 3.3 | 18 |

Those 18 are among the first row's 19, and in each the neighbours had 9%, which is close to the 10% that the rule leaves out.

The first case was then banned after 17 s. But those floods all had one interval. With uneven intervals the rule [banned bystanders](7100-slow-records-of-victim-ban-prefix.md), which is worse than a late ban, so it was undone.
A sound fix must first judge each host over the intervals of its own records.

## Test

tests/open/cases/spread/few_flows_escape_prefix_ban.py.

## Since bans are leases

With `ban_unit = "prefix"` the sum of the records proves the prefix, however few they are. See [bans as leases](../bans-as-leases.md), and `Units.APrefixIsBannedByTheFirstRecordsOfAFewLargeFlows`.
