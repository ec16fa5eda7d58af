# 6971. Starved cores inflate a victim's peak

Status: fixed

## Found by

The model that checked the fix of [bug 6386](6386-starved-ingress-leaves-no-victim.md) on starved cores.

## How it showed

In one of six runs of `test_records.py`, three at a time beside 30 busy loops on two cores, a flood of 3,000 packets a second had a recorded peak of 4,038. Its victim and its ban were right.

## Cause

Not traced. A stalled ingress or a slow answer may have put the packets of a longer time into one window. It showed with the fix of bug 6386, and may or may not be older.

The code was read again for [bug 7072](7072-late-call-loses-first-packets.md), whose late call loses packets and adds none. But `traffic_in` dates each answer's packets by the middle of its call, so a slow answer's packets can overlap those of the next, and `describe_victims` takes a peak from those dates. That is a guess, which no run has checked.

## Test

None shows it on demand. `test_each_victim_has_its_own_record_message_and_packets` fails when it happens.

## The last fix

[Records now go by the traffic's time](../records-by-traffic-time.md). No call dates a packet any more, and a peak comes from the times at which the traffic passed. `SeededRecords` holds each peak to 3% under stalls of up to 4 s. See also [8203](8203-pulses-inflate-a-peak.md).
