# Traffic that moves between routers, and senders with no clock

This changes the rule for pauses in [dating-inputs.md](../dating-inputs.md).

## The problem

The history check's `wandering_crowd` sends 0.9 of the limit through four routers in turn, with exact uptimes and no delay. It was flagged, at 1.07 to 1.15
times the limit with turns of 37 ms, and at up to 1.46 times on a busy machine. The first 10 ms after a pause were spread back over the whole pause, in case they were a batch.
That is safe for one exporter, and wrong in the sum, since another had carried the traffic meanwhile.

After a pause, the samples were either held or are new. No one place in time is safe for both, and the exporters may be at different replicas. So each exporter's own
past has to say which it is.

| option | outcome |
| --- | --- |
| Leave the first 10 ms undated | Set aside on paper. It hides a flood that moves every 10 ms, and any flood behind an exporter that batches. |
| Always believe the stamp | Set aside on paper. Each batch is then a flood. |
| Spread when the pauses are regular | Set aside on paper. Regular turns look the same, and the first lap that is spread lies on the last that was not. |
| Flag only if both datings agree | Not built. It is the clean answer, but every signal would carry two sets of bins. |
| Reach back as far as the last datagram did | Chosen, as `Reach`. |

A stamp's samples reach back as far as the last stamp's did, and an eighth more, or further if there are more of them. An exporter that streams thus returns from a pause with
a reach of a millisecond, and one that batches keeps its period. For the first 10 ms, a streaming exporter is believed only up to its pace before the pause, and the rest is undated.
If that rest came in one rush, the exporter has begun to batch. If datagrams come at least 0.5 ms apart, twice, it has begun to stream. Bans keep the old and wider rule.

`exporter_clock_test.cpp` moves traffic between 2, 4 and 16 routers, in order and at random, with 13 patterns of turns from 1 to 160 ms. No 20 ms read over 1.11 times the true
rate, and the mean over a second is above 0.87 of it. With `wandering_crowd`, `backlogs`, `attacks` and `sampled` on four replicas, the history check found 8 false alerts before and none after.

My wrong guesses, by that test:
- I let the first stamp after a pause carry as much as the last before it, dated or not. With steps of 100 ms that read as 5 times the rate.
- I allowed an eighth over the old pace, and backlogs read as 1.125. It is now 3%.
- I learned the pace from dated samples only. With turns under 12 ms it stayed at zero, and a fifth of the traffic was dated.

## No clock

A sender with no uptime, or a stuck one, got 0.7 of the limit banned when it was held for 8 s and drained at four times its pace. A queue can only hold what did not arrive, though.
`Arrears` learns the sender's steady pace, and works out when each sample would have come at that pace. A ban takes that as its earliest time, for up to a minute. It applies only to
destinations that were seen before the sender fell behind, so a flood at a new victim is banned as soon as ever. An uptime that stops for 5 s now counts as stuck too.

The price is that traffic which really fell looks like a queue. If the same address is flooded within the minute, its ban waits until the missing traffic is made up, or the mean since the fall is over the limit.

I first paid the arrears off 3% too fast, and 1.4 s of traffic could be proved within one second. Then I used the least of three seconds as the pace. That passed in simulated time, and banned
on a busy machine, most likely because one second was short of samples. The sender now falls behind by the least of the three, and catches up by the greatest.

## Whole seconds

A rush that stalls and goes on is now capped again, and no longer spread over the short second pause. A queue that drains slowly within one second still alerts. `test_sflow.py`'s run with whole seconds
shows it when its sender is starved: it failed 1 of 8 runs before these changes, 2 of 16 with two drafts of them, and 9 of 16 when sixteen ran at once. In those nine the sender fell 100 to 400 ms behind, and each alert came in
the first 2.1 s. Nobody was banned. Dating such samples by `Arrears` would cover it after 4 s of steady traffic. I did not build that, since it lays moving traffic on top of other routers' again.

## What the data cannot show

- With no clock, a backlog is the same datagrams at the same times as a lull and then a flood. The flood must be flagged, so the backlog is too. The same holds within one second of a whole-second uptime.
- With no clock, these can still ban: a queue that lasts over a minute, that builds in the sender's first 4 s or by under an eighth of the traffic, or that hides a rise or a new destination. A stuck uptime allows 2 s for those.
- A batch that is stamped as it leaves, and takes over 10 ms or is paced, is the same as traffic that visits that router. It can raise an alert. A ban still allows for an eighth of the pause.
- Visits that are one rush, or two datagrams, at a router that has never streamed, are taken for batches and spread. So are visits of up to 20 ms under a coarse or stuck uptime. They can overlap another router's traffic.
