# 10801. A replica that loses a carpet's rises flags it over a second late

Status: fixed

## Found by

A run of `kestrel-carpet` on 32 cores, by a model. No release had it.

## How it showed

50 of about 3,100 floods were missed, and the worst flag took 1,454 ms.

## Cause

In the first build with [turns in the lists](../carpets.md), only 64 new keys went out of turn. A brief peak starts no alert, so a key whose rises were lost waited up to 1.6 s.
The figures fit that, but the run did not record which frames were lost.

## Fix

A key is given in full in the first list that has it, and in the first after it has passed its limit. A replica that loses those too, from every meter, still waits for the turn, and reports `late_rates`.

## Test

`Carpet.AReplicaThatLostItsRisesFlagsItAllByTheNextList` fails without the fix.
