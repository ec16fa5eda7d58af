# Whom to ban

## The problem

Release 0.3.0 explained an alert, and banned the explanation: the fewest addresses without which the prefix would be under its
limit, or else the narrowest prefix that held the traffic. It never asked whether any of them was over the limit. With default
settings, on real processes:

| traffic | 0.3.0 |
| --- | --- |
| A host at 0.65 of the limit in bits, and a SYN flood at its neighbour | Both were blackholed, in 16 trials of 16. |
| Spread traffic at half the limit, and a window of 5 s that a past burst tipped over | The whole /24 was banned. |
| One TCP burst of 420 kB under a limit of 100 Mbit/s | Its host was blackholed for a minute. |
| A host at 0.9 times the limit, beside a spread flood, while replicas were paused in turn | The host and the /24 were banned. |
| A flood of 12,000 pps | The script was told 2,657, the rate that had raised the alert. |

Each guard that [the first design](victims.md) had added removed one such case and left the cause.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Keep choosing by share, and raise the shares | A neighbour can have any share. The first row above has most of the bytes. |
| Track every address as a key | An IPv6 /48 has too many, and a 20 ms window still bans a burst. |
| Wait until the alert has lasted a second | It would last for the neighbour too, and ten times the limit would wait as long as 1.1 times. |
| Prove the rate from the packets that an actor fetches | Those are thinned to 1,024 a look, which by calculation needs about 1.2 times the limit even on a capture that lost nothing. |
| **Each ingress sends exact sums of its samples by address, once each, and the actor adds them up** | Chosen. |

## The proof

An address is banned when some stretch of its traffic passes what the limit allows in `confirm_ms`, or in the rule's window if
that is longer. A stretch longer than that period is compared with a whole number of periods, since one of them must then have
passed. That lets sparse samples add up over a minute with no second rule.

Everything that is missing lowers the sum, so a blocked ingress costs time and nothing else. The danger lies in time, and each sum
therefore carries the two moments between which its traffic surely passed:

- A tick's packets date from the tick before, so a replica that was paused for 2 s reports 2 s of traffic and no burst.
- An exporter's samples date from its last ones. Otherwise an exporter that sends every 2 s makes 0.8 times the limit look like 1.6.
- Clocks differ, so times travel as ages, and a span is widened by the whole call.

A cursor on the ingress's own clock gives each sample to an actor once. So `confirm_ms` can be longer than an ingress remembers.

For sampled traffic the first plan was the meter's bound, a chance of e^-18. With 1 in 4,096 and a limit of 100,000 pps the
allowance is 24 samples, and that bound needs 60. Ten times the limit then takes 250 ms on average, which leaves no room under
300 ms for chance, the look and the route. But there are two claims. That the *rate* is over the limit is tested on steady traffic ten times a second, and
keeps e^-18. That it *lasted* is tested only on real bursts, and gets e^-5, which is 43 samples. By the Poisson tail, a sharp burst of
exactly the allowance is then banned once in 2,400, one of 0.8 of it once in 330,000, and one of half never.

## How long

The obvious "last over the limit" is the last moment at which a proof holds, and it is wrong: a flood of 100 times the limit stays
proved for 100 s after it stops. Starting anew after each proof is wrong too, since a linger shorter than a proof then flaps. So after
the proof, a ban's last moment moves on whenever the traffic since is ahead of the limit, and the flood is over once it has fallen
six samples behind.

The same test on the whole prefix keeps an attack open when sparse samples let its alert lapse, so the history has one attack.
In 0.3.0, four times the limit at 1 in 4,096, with a hold of 20 ms and no linger, was banned eight times in about 8 s.

The rate for scripts comes from the packets' times. It read 7,168 for 12,000 in one run under a sanitizer, probably because an ingress was late,
so it now leaves out whatever is newer than the slowest ingress's answer.

## Prefixes, and counts with no packets

A prefix is proved like an address, from the traffic of those addresses that do not seem to be over the limit themselves. Without
that exclusion the prefix, which has the neighbours' traffic too, is always proved a little before its victim.

The first version of this had two faults. Under a sanitizer, a host at six times the limit inside a spread flood was not banned. With answers
held for 700 ms in simulated time the same happened, and in another scene its /25 was banned: a victim whose evidence is late seems light, and
each proof of the prefix then erased that evidence. Now nothing is erased, and the packets' own times must show no victim either. The test for that
found the second fault. A flood that swept a prefix was never banned, because the kept packets covered only the addresses that were left out.
A thin sample of older packets is now kept too.

Counts from the library have no address. They are proved from the totals, for a tracked address or where `ban_prefixes` is set, and only
when they are more than twice what the ingresses sampled. Feeding `/v1/publish` to the sampler would have been simpler, but leaves the
library out.

## Results

In simulated time, with the real samplers and calls, 3,000 random scenes of six hosts each banned none whose busiest second was under 0.95 of
the allowance. They have captures and sFlow, bursts, held samples and far ingresses. The scenes' first check for misses was wrong twice. It asked for a ban at 1.8 times the
allowance, which five sampled hosts escaped (seeds 1076, 1105, 2094 and 2238), and then for any excess on a capture, which ten or more escaped by up to 12%, most likely because
the sampler thins a sharp burst. Misses near the allowance are the price of the proof.

`tests/cluster/measure_attacks.py proofs sflow` times ten times the limit from its first packet to the route. These runs shared a 32-core machine at a load of
about 67, so they are upper bounds:

| 20 floods in turn | median | slowest |
| --- | --- | --- |
| A capture, 8 replicas | 112 ms | 136 ms |
| The same, all inside one running alert | 117 ms | 125 ms |
| A capture, 40 replicas | 123 ms | 157 ms |
| sFlow at 1 in 4,096, a limit of 100,000 pps | 191 ms | 251 ms |

With 100 floods at once the median ban came after 166 and 244 ms in two runs, and the route after 451 ms in a third. With 1,000 it came after 653 ms, since a look takes
128 attacks. The first measurement said 370 ms for one flood. The script had compared `CLOCK_MONOTONIC` with the nodes' raw clock, which
had drifted by 256 ms.
