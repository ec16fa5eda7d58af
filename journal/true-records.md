# Proofs and records that are true

## The problem

Outside checks of 0.6.1, run by models, found that what an actor proved or said of an attack could be false.

| bug | what happened | cause |
| --- | --- | --- |
| [1271](bugs/1271-backlog-bans-during-alert.md), [1422](bugs/1422-seldom-reports-never-banned.md) | A backlog banned a host, and a flood that was reported every 3 s never did. | Counts with no packets were proved by the gains of the totals, which have no times. |
| 3004 | With Flowspec, a host whose clients sent 0.9 of its limit was blackholed, or lost all UDP. | The rule was chosen when the ban was proved. A tenth of a second's worth of flood proves that ban, so the packets were nearly all the clients'. |
| 3016, 3017, 3033 | A record or a ban's message gave another host's flood, or only the flood's tail. | A prefix had one description, of its last 2 s. |
| 3018 | A sum's alert was logged as a ban, and named no victim. | Nobody asked the ingresses about sums. |
| 3034, 3035 | The page called a refused order unknown, hid `"fresh": false`, and stopped at 100 bans. | |

## Counts with no packets

Each list of a meter has a dated sum for each subject. An alert keeps the last 1.5 s of them, and the actor puts them through the same proof as samples. The reading of totals, the guesses about
backlogs, and the alert's `volume_s` are gone. Every aggregator counts the same traffic, so an alert takes its sums from one, and moves to another only at a sum that begins after all that it has.
An aggregator that hears only some ingresses goes on listing sums that lack the flood, so the alert also moves when only another has seen the rate over the limit for 300 ms. Evidence for each aggregator apart was not built.

A span of 3.02 s must pass four periods' allowance, so one report of 1.3 times the limit proves nothing. A case therefore stays open until its next report is due, and evidence keeps eight spans.
In the unit test, 1.15 times the limit is proved by the fourth report or sooner, at 3, 10 and 60 s between reports, and 0.99 not in twelve.

## Held samples

The proof already counted a span only where all of it fitted. With a hold of 1 s, three things around it went wrong.

- Eight hosts at twice the limit pass it together long before any does alone, so `ban_prefixes` would have banned their prefix. A spread flood now needs a proof that is one hold old, and leaves out the addresses that are over the limit by their arrival times.
- A rate by arrival times is far too high for an exporter that sends batches. A lower bound over whole intervals told ten times the limit as 1.6 times at the moment of its ban.
  The rate is now the higher of that bound and the lighter half of the arrivals, unless they have a pause of a third of their span. In 120 worlds a ban told 0.76 of the true rate at the median,
  and from 0.15 (one batch) to 1.49. Without the test for pauses the median of 60 worlds was 0.84, and the highest 1.51. We kept it because a few batches close together can overstate a rate without bound.
- A flood seemed over between two batches if its latest span came from a prompt router. That restarted the choice of its rule, and twice the limit was not banned in 8 s. The simulated world found it, in 1 seed of 480. The mean lag of the latest stretch ended that seed, but seed 11351 had a stretch from the prompt router alone, so it is now the mean over the whole flood.

With real processes, 1 in 200 and the default hold, one run banned ten times the limit 0.06 s after its alert and twice the limit 1.3 s after its alert, and neither of two hosts at 0.9.

Only the start of a ban needs whole intervals. It is renewed while arrivals keep up with the limit, as before. In the unit test, clients at 0.9 keep no ban alive, with batches of up to 3 s.

## Flowspec

| option | result |
| --- | --- |
| Keep the weak test for a kind (a surprise of 2) | Clients at 0.9 pass it by chance. It dropped bursty clients in 10 runs of 10 once evidence was kept longer; we did not trace why. |
| Call a port heavy from some share of the traffic | Not built. Beside clients at 0.99, the flood has 1% when the ban is proved. |
| Give each rule the ban's own proof, without the traffic of the four heaviest narrower rules | Chosen. It has no threshold, and the blackhole is just the widest rule. |

Where no rule is proved after a period and a hold, the narrowest one that is over the limit by estimate is taken. Estimated from 1,024 thinned packets, that dropped clients at 0.99 in at least 10 runs of 36.
It now rests on all samples, and needs three deviations, or in the end a margin of 5%.

At first kinds that pass the limit only together were blackholed after 3 to 7 s, and their test was loosened from 2 s to 8 s. The wait was two periods, and then went on while clients at 0.99 might be over the limit,
though the final margin would have passed them over anyway. With one period, and the margin from the start, the test is back at 2 s.

A flood that ends before any rule is proved gets the narrowest rule for most of its traffic, if it passed twice the allowance. Below that it gets none, since most of it may be the clients'. We considered dropping the kind that is new.
Under a hold the proof comes after the packets from before the flood are gone, so it was not built.

## Records

A trace is a sample of a whole flood in bounded memory. When it is full, neighbours in time merge, and one stands for each run. The alert has one, and so has each address that is proved, whether or not anything is banned.

The history stores the alert's entry beside those of its victims, and a merged list hides it if they explain it. Letting the first victim take over the alert's entry would save a line, but actors can disagree on which was first.
At first an entry that was not explained described the whole alert. In a prefix that is always over its limit, the victim and its ban then showed twice, which the script of bug 100 caught. It now describes only the rest.

Two wrong guesses. Extending the trace to the end of the actor's sums blamed a 30 ms burst on a busy neighbour in about 1 seed of 100, because sums date an end coarsely. And an only victim was given the alert's peak,
which was 52 kpps for a flood of 40 beside a neighbour; it now gets that only if it has 95% of the traffic.

## The simulated world

`sflow_to_routes_test.cpp` runs datagrams through the real dating, adder, meter, proofs, docket and three coordinators, with holds, batches, loss, repeats and a killed actor. It stands in for the sockets, the tick and
the tracker's thread, and does not reach the history, the owners of exporters or ExaBGP. The samplers draw their own random numbers, so a seed repeats exactly only while they skip no packet.

No seed gave a wrong route. Of about 1,000, three had no rule for twice the limit 8 s after it began. All had Flowspec, batches of 500 ms on top of the hold, and several floods of ten times the limit beside it.
Giving each busy address an even share of an answer's packets ended seed 679 (20 passes of 20, from 0). Keeping packets for three more holds, which we had guessed was the cause, changed no seed's result, though the rule's proof
now has the packets of the ban's. Seeds 733 and 911 needed three changes:

1. The sampler doubled its stride within a large batch. It now lets an exporter save up 8,192 samples.
2. The heavy floods' packets pushed the light one's out of the actor within 3 s. A victim's older packets now go first.
3. An answer merged spans of 2 to 4 s into the longest. It now has four classes of length for each doubling.

| changes | time to the rule in 733, three runs | in 911 |
| --- | --- | --- |
| None, or 3 alone | None by the flood's end | None |
| 1 | 7.5 s | None |
| 2 | 5.5 to 7.5 s | None |
| 2 and 3 | 5.5 to 6.5 s | None |
| All, 300 runs | 5.5 s | 6.4 to 7.4 s |

In 911 the intervals are up to 3 s long, and the ban's own proof takes 5.8 s. Of the next 2,000 seeds or so, only 11351 failed. Their times to a route were:

| flood | median | 99th percentile | longest |
| --- | --- | --- | --- |
| Ten times the limit | 0.4 s | 1.2 s | 1.4 s |
| Twice, blackholed | 1.8 s | 4.6 s | 5.3 s |
| Twice, with Flowspec | 2.9 s | 6.3 s | 7.3 s |

After the fix for 11351, 2,450 fresh seeds passed.

A slight flood is proved twice, since an actor fetches samples from only a period before the alert. With real processes, 1 in 100 and the default hold, one run flagged 1.5 times a limit of 10,000 packets a second
after about 5 s, and banned it after 10 s. With a hold of 0 the ban took 5 s. Fetching from the start of the meter's proof should save most of the second wait, and was not built.

## A length that took in the hold

A test of restarts once found 2,541 ms for a flood of 2,000. An open attack's length runs until now, and so through the hold. One actor was killed before it had written its closing line, and the merge took the longest report.
A report that was cut short no later than another saw the end is now capped by that one. Storing the last time over the limit in every open entry would also have served, but an open alert does not carry it.
