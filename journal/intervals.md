# Every count has a stated interval

This replaces the spreading in [dated-tick.md](dated-tick.md) and [moving-traffic.md](replaced/moving-traffic.md).

## The problem

Counts with no exact time were spread evenly over a guessed one. That is safe for one source and wrong in the sum, since another ingress may have carried the traffic meanwhile. A spray that overflowed an adder made 0.9 of the limit
"proven" at up to 1.45 (bug 3003). A stall did the same to unmarked counts ([144](bugs/144-moving-traffic-in-a-stall.md)). A retry was guessed from earlier refusals ([510](bugs/510-retry-flagged-as-flood.md), [1103](bugs/1103-retry-blinds-ingress.md)),
and an age could not show a delay in the network ([1273](bugs/1273-age-counts-from-handling.md)). Several of those files prove that no guess is right.

Now a count has an earliest and a latest time, and proves a rate only in a span that holds both. This also ends the meter's half of 74 and 1372, and the rest of 1295.

## Long spans in bounded memory

Cells keep 650 ms, so something else must hold intervals of seconds or minutes. Only the last option was built.

| option | outcome |
| --- | --- |
| More cells, with windows four times as long at each level | A window begins every quarter of its length, so a span of 1.11 s often needs the one of 5.12 s. Ten times the limit would take 512 ms, where 110 prove it. |
| Add a long count to the cells at its end, and mark the cell as doubtful, as samples do | A trickle of sFlow would then keep a captured flood to the same key from being proved by its cells. |
| The old `Evidence`, with six scales of eight buckets | It reaches only 82 s, and can lengthen a span by over a half. |
| A sorted list of sums by earliest bin, merged on a grid of an eighth of their age | Chosen. A leaky bucket of 8 bytes a key decides who gets one. |

A slice of a signal has one more field, the bins of its interval, which bounds that at 5 minutes. Cells take an interval only into the windows that hold all of it, which is a change of weights and no more work.

The old proof divided by the span's length, on the claim that a mean over the limit implies a window over it. That is false: two bursts of 0.9 windows, 21 ms apart, read as 1.44 over 25 ms. Spans are now rounded up to whole windows.

## Keeping an alert

Evidence used to be cleared at each proof. With intervals of a second, each proof is then just over the limit, whatever the flood's size, and 1.15 times needs 6.7 s for each. So it is now kept while the flood goes on, and gives the true size.
The flood goes on if what has come since the last look could pass the limit, had it all passed since then. Those looks divide time among them, so traffic under the limit cannot keep passing them.

I first let an alert wait for the mean interval of its counts. With 0.95 of the limit exact and 0.2 in batches of a second, one flood had six alerts. It now waits for the longest, up to 16 times the mean.

## Unmarked counts

They are collected at the end of each bin, but no thread wakes exactly then, so each interval would lie across two bins. A tick therefore overlooks 0.1 ms before a bin and up to 0.5 ms after it, out of what the clock's error leaves of 1 ms.
Hooks are called at those times too. A later collection is stated as it is, and reported.

## What `status` says

A flood of length F among intervals of length L lies in a span of F + 2L. The sure rate is that ratio, with a fifth more for merging and the gate, and more again for samples. For short intervals a window within the flood does better, at W / (W - 2L).
So 1.15 times is sure only up to 1.3 ms. An exporter that samples every packet has at least 2 ms, since its uptime counts whole milliseconds, and reads as weakened. One that really samples is held to twice the limit, which allows 5 ms.

## What it costs

These are three alternate runs each of 644b0d9 and a9b3408, on 32 cores that ran nothing else. The first two rows are means from `meter_benchmark scenarios/kestrel.toml 100 200`, whose counts now pass at one moment of each tick.

| | before | after |
| --- | --- | --- |
| The meter's ns a record | 36.0, 35.9, 35.2 | 36.0, 37.0, 35.5 |
| Microseconds to make a signal | 44.3, 46.5, 44.1 | 42.8, 43.6, 43.8 |
| `margins`: median flag, in ms | 24.7, 24.8, 24.7 | 24.6, 25.0, 24.8 |
| `margins`: worst flag, in ms | 26.7, 27.1, 26.7 | 26.5, 28.5, 29.5 |

No run of `smoke` or `margins` missed a flood or raised a false flag. The two slowest runs of `margins` also waited longest for the host's processors.

At first long intervals cost 97 to 102 ns a record in that benchmark. Fetching the gate's buckets ahead, in huge pages, made it 19 to 28. A slice's header grew from 10 to 16 bytes, with the names of keys. Under the spray the sum of the cuts went from 0.099 to 0.0996, and over 0.1 is a weakness.

## What is left

Counts that overflow an adder share one interval, and do not keep their own marks. They raise no false flag, but the weakest flood can be missed there, which `status` reports. Keeping marks would need a time for each key in the table.
An observer's `on_tick` that adds with no marks has the whole tick as its interval, and is reported likewise.

## Tests

`intervals_test.cpp` drives real signallers and a meter. Its oracle sends the largest bursts that no window of 20.6 ms forbids, at 0.98 of the limit, through ingresses that batch, hold or mark at random. Other tests there send a flood at the rate that `status` calls sure.
14,500 fresh seeds of the simulator passed, from 97300001 and 97400001. So did 600 from 97500001, in a build where no replica marks its floods.
