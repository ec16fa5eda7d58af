# 7072. A call that reaches its ingress late loses a flood's first packets, and can lose its victim and its ban

Status: fixed

## Found by

The outside check of the last fixes, run by a model.

## How it showed

Its kind is "wrong". By docs/actions.md, a victim's record starts when its traffic was first over the limit, and a record with no victim is for other traffic.

Set `pps = 1000`. Drop TCP from the actors to one ingress, send 5,000 pps to one address through it for 1.5 s, and end the fault 0.3 s later. The ingress still has every packet.

Expected one record with the victim. As a cluster's first flood, it had one record with no victim, in 5 of 5 runs. The one of those runs that listed the bans had none. The build before the fix of [bug 6386](6386-starved-ingress-leaves-no-victim.md) had no victim either.
Later floods were banned, but their victim's record began 1.0 to 1.2 s late, and the first second had a record with no victim. With no fault, all was right.
These are not among the three cases that 6386 leaves open. It depends on when the fault ends: of the floods whose fault ended 3.6 to 7 s after them, five were right, five had no victim or were split, and one was dated a second early.

## Cause

Read in the code. `encode_queries` gives the start of the wanted packets as `age_ns` at the time of sending, and `answer_queries` takes that age from the time of arrival. A call that TCP delivers 2 s late so asks for 2 s too little, of which the look back covers one. The answer reports no gap, and its cursor moves past the lost packets.
An ingress's first answer is also stretched over the whole call, so what is left proves nothing.

## Fix

If a call has a query with no cursor and its answer took over 0.5 s, the actor makes it once more, with fresh ages, and takes the second answer if that comes sooner than the first did. This brings back the lost packets and their exact times. Nothing that nodes send has changed, and no call reaches further back than it was meant to, so no older traffic can prove a ban.

Two other designs were weighed and not built. A start on the ingress's own clock needs an earlier answer, which a cluster's first flood lacks, and leaves that answer stretched. Asking for 3 s more each time would spend the quotas on older traffic, whose date a slow answer leaves in doubt.

A call that is late by up to 0.5 s still loses as much of its look back, which is at least 1 s. An ingress whose calls are all late still loses more. The call is not repeated within 3 s of a slow answer, since that would double the work of a starved ingress.

## Test

`LateCall.GetsAllThePacketsThatItWantedAndNoOlderOnes` fails without the repeat. No test yet shows an ingress whose calls are all late on a cluster, but `LateCall.IsNotRepeatedWhileItsIngressStaysSlow` shows what it loses.

The script of the case above failed before the fix, and passed twice with it, with three floods each time. In one more run, eight floods whose faults ended 0.3 to 7 s after them each had a ban and one record, with the victim and a start within 0.1 s.

## Cost

After a slow first answer, a ban waits for one more call. That takes at most as long as the first did, and an actor that stops may wait for it too.

## The last fix

[Records now go by the traffic's time](../records-by-traffic-time.md). An ingress sends on its own flag, a batch waits for its actor, and a wish names its start in the common time. The repeated call is gone. `SeededRecords.SamplesThatComeSecondsLateLoseNothing` and `test_late_samples_slow.py` show it.
