# 20706. With flow records of many busy prefixes, floods are missed and no alert ends, while detection is often called full

Status: fixed

## Found by

[An outside check of the connectors](../runs/outside-check-connectors-0.14.0.md), run by a model as tester.

## How it showed

Its kind is "promise", and it needs no fault. It breaks P8, by which a flood is flagged and its alert ends, and P9, by which the sure rate is true.

One router sent 10,000 IPFIX records a second, with a timeout of 10 s. They were of 100,000 prefixes, each steadily at under a quarter of its limit of 10,000 pps, which is about 760 Gbit/s in all. A flood of three times the limit then came for 40 s in short flows, as one from forged sources does. All of it entered the totals, and it was never flagged. Nor was one of twice the limit. The same floods in one long flow each were flagged.

The replica's state changed about every second. At 33 of 80 looks it was `full`, with no cause and a sure rate of 18,100 pps, while 30,000 pps were being missed. At the others it was `too_many_floods`, with a sure rate of 2 million. The alerts of larger floods had not ended 45 s after their traffic.

With the prefixes at a twentieth of their limit, in as many records, all floods were flagged and all alerts ended.

## Cause

This was read in the code, in src/protocol/fast/meter/judge.cpp. A prefix whose record has an interval gets evidence, of which there is room for 32,768. A harmless prefix's one record brings ten seconds of traffic at once, so its level is about 120 windows. `drop_quietest` makes room more than twice a second. A flood of small records has gathered less by then, so it is always among the quietest, and begins again from nothing.

`Judge::begin_round` puts the floor back to its usual value whenever the listing and the suspects have room. It does not look at the evidence, so detection is full between two evictions. Each eviction raises the floor again, which breaks the calm that an alert needs for its hold and one interval.

## Fix

Once evidence has half of its room, the gate before it leaks half of the limit in place of a sixteenth, and is as deep as the longest recent interval. So harmless prefixes stay out, and nothing is evicted. That can take half an interval at the limit from a flood, so `too_many_floods` states a sure rate that is a third higher.
The floor of an eviction is now stated for two intervals. Over 32,768 prefixes above half of their limits still push a young flood out, which is then reported throughout.

## Test

`Intervals.MoreBusyKeysThanEvidenceHasRoomForHideNoFloodOfSmallRecords` fails without it. In the tester's script, the flood is flagged and the alerts end.
