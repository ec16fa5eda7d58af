# 6386. A starved ingress splits an attack, and its second part has no victim

Status: fixed

## Found by

The model that examined two failures of `test_records.py` under TSan on a busy machine.

## How it showed

Six clusters under TSan shared four cores of a busy machine. One flood often had two records, the later of them with no packets.

## Cause

There were two. A call for samples could take only 1 s, and after a timeout the next call had more to pack, so the samples never came. That was inferred from the plots.

The other was traced in `test_records.py` beside busy loops, where the ingress's answers took 3 to 5 s. An actor took a second without an answer for calm, and closed the case when the alert ended. The packets that came later were dropped, so the counts passed for a flood with no victim, and in one run the second victim got no ban.

## Fix

A call may take 3 s. A case stays open for up to 10 s after its alert, while one of the alert's ingresses has yet to give the flood's last packets.

A first version waited only for an ingress that was heard or had a call under way. That was taken out on review: a starved ingress is not heard, and has no call under way at the look that takes its answer.

A record can still lack its victim in three cases: the ingress is over 10 s late, the actor has over 1,024 cases, or a new alert on the same prefix begins during the wait. Such an alert does not join the waiting case, since it may be another flood.

## Test

`test_late_samples_slow.py` fails without the fix, and passed three times at once beside ten busy loops on two cores.

Three copies of `test_records.py` ran beside 30 busy loops on two cores of a busy machine. Without the fix, one failed with a record that had no victim. With it, none of six had such a record, but one failed by [bug 6970](6970-slow-answers-leave-an-empty-sample.md) and one by [bug 6971](6971-starved-cores-inflate-a-peak.md). These are too few runs to give a rate.

## Cost

If an ingress hangs or dies, its attacks' records stay active for up to 10 s longer. A lost call is repeated after 3 s, and an actor that stops may wait that long for a hung ingress.

## The last fix

[Records now go by the traffic's time](../records-by-traffic-time.md). They wait for every ingress however many attacks there are, and whatever alerts begin meanwhile. An ingress that is over 10 s late is named in `missing_ingresses`. `SeededRecords.SamplesThatComeSecondsLateLoseNothing` and `OnlyTheRecordsThatLackAnIngressSaySo` show it.
