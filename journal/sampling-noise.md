# Telling a flood from sampling noise

## The problem

With sFlow at 1 in 1,000 and a limit of 500,000 pps, a 20 ms window allows 10 samples. Steady traffic at half the limit gives
more than 10 in one window of 70, and was blackholed within 0.2 s. The old guard, three entries of comparable size, stops one huge
sample and nothing else.

## The options

| Option | Why not |
| --- | --- |
| A longer window, chosen from the sampling rate | It delays a flood of 100 times the limit as much as one of twice, and the rate is not known before samples come. |
| Treat each entry as one sample | It needs nothing on the wire, and is valid for any sizes. But a flood through one exporter then gives one sample a tick: by calculation 1 s at twice the limit and 140 ms at ten times, against 100 and 10. |
| Guess the sampling rate from the common divisor of the packet counts | Two exporters at 1,000 and 1,024 give 8, which understates the noise. |
| A cumulative sum for each key | It drains by the clock, so ticks that come late in a heap look like a burst. |
| **Each update states its sampling, and a bound is taken over a ladder of spans** | Chosen. |

Only the last was built. A track that has seen a sample keeps sums over spans of half a window to 4,096 windows, by traffic time. For each
it takes Chernoff's lower bound on a Poisson mean, at e^-18. Exact counts add no variance, so a mirror port beside an exporter is not slowed.

Two details came from working through the edges. A span starts at a sample, so that one is not counted: otherwise, at 1 in 4,000,000, three
samples in one window would raise about one false alert a year for each prefix at half the limit. And the sums start anew at each proof, or an old flood would keep its alert
for 80 s. A second set at e^-5 keeps the alert between proofs. The plain mean cannot do that, since noise at 0.9 times the limit would never let it end.

## Results

Random arrivals, a limit of 500,000 pps, one exporter, 21 seeds. Times are the median and the worst, in steps of a 10 ms tick.
"Stated" is what `status` gives.

| Sampling | Twice the limit | Stated | 10 times | Alerts in an hour each at 0.5, 0.9 and 1.0 times |
| --- | --- | --- | --- | --- |
| 1 in 100 | 20, 20 ms | 10 ms | 10, 10 ms | 0 |
| 1 in 1,000 | 100, 200 ms | 99 ms | 10, 10 ms | 0 |
| 1 in 16,384 | 1.6, 3.0 s | 1.6 s | 50, 120 ms | 0 |
| 1 in 262,144 | 19, 40 s | 26 s | 0.8, 1.5 s | 0 |
| 1 in 4,000,000 | never | a problem | 11, 23 s | 0 |
