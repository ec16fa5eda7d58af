# 7101. A neighbour with longer flow records is taken into a spread flood's ban

Status: fixed

## Found by

The outside check of the last fixes, run by a model.

## How it showed

Its kind is "wrong". By docs/actions.md, a spread flood gets the narrowest prefix that holds 90% of the traffic.

Set `pps = 10000` and `ban_prefixes = true`. Six hosts of a /29 get 2,640 pps each, which unsampled NetFlow 9 reports every 2 s. A distant neighbour in the /24 has a steady 1,410 pps, or 8.2% of all, reported every 8 s.

Expected a ban of the /29. The /24 was banned for 37 of 60 such prefixes, often a second or two after the /29. With the neighbour's records 2 s apart, that happened for none of 20.
The build before the fix of [bug 7022](7022-few-flows-escape-prefix-ban.md) did it for 35 of 60, so that fix is not the cause. Its simulation saw such bans only for neighbours with 9%.

## Cause

Read in the code, and not traced. `narrowest` weighs each record whole, even if most of its interval lies before the flood. Two records of 8 s so outweigh a tenth of a flood of 12 s. From 32 records on, the choice need not be clear, and a ban that has widened stays wide.

## Test

`tests/open/cases/spread/uneven_records_ban_neighbour.py spread`.

## Since bans are leases

Nothing infers a prefix any more. See [bans as leases](../bans-as-leases.md), `Units.UnevenRecordsBanNoNeighbour` and `Units.NoMixOfFlowsAndPacketsChangesWhatIsBanned`.
