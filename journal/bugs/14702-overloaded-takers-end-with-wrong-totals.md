# 14702. After a long overload, a run of takers of updates ends with wrong totals

Status: open

## Found by

[Timed runs](../runs/figures-0.13.0.md) of `box-400` for its whole 20 s. It asks for four times the deliveries that 32 cores then carry, or more.

## How it shows

Two of three runs on a quiet host ended with 1.95 and 1.98 million wrong totals. That is about one replica's keys. Their details were not kept. Release 0.9.2 took turns with them, and converged in all three, after 5.7 to 7.0 s.

Three more runs kept their details. Two converged, after 3.4 and 4.9 s. The other, on a disturbed host, had not come to rest when the benchmark gave up. It had 143 million totals that were short and none that was too high, and each replica that it listed differed in 1.96 to 1.98 million keys.

None of the six had a false fresh answer, a false flag or a missed flood.

Six further runs were on a disturbed host, which took 19 to 213 s of the cores' time in each. Three of them waited for 6 s of rest in place of 1.2. Two of the others converged, after 7.1 and 10.0 s.
Four were stopped with totals still short, at two replicas in the mildest, and no total was too high in any. The keys that were printed had under two thirds of their packets. They carried 0.4 to 3.1 million deliveries a second, and one missed 6 floods.

## Cause

The benchmark took a cluster to be at rest once no total had changed for 1.2 s, and then counted every difference as wrong.
So the two runs fit one replica that was far behind, and applied nothing for that long. **It was not seen whether its totals were only short, or whether it would have caught up.** Either way P3's second was missed.

The first `backbone` of 0.9.2 in [earlier runs](../runs/figures-0.12.0.md#on-a-quiet-host) ended alike, with takers of sums.

## Fix

The slow recovery is not fixed. The verdict of "wrong" was the judge's own fault in a small copy, [16004](16004-bench-calls-late-totals-wrong.md), and the judge now holds each replica to a checksum of the updates in its own vector.
[Three runs of `box-400`](../runs/figures-0.14.0.md) with that judge, on a disturbed host, ended with 233, 35 and 3.9 million totals still short, and with no mismatch. So the replicas that were checked were only behind. The check leaves out a replica that applied an update while it was being compared.

## Test

[16002](16002-overloaded-taker-stands-still.md) has a small case. For the whole one, run `tallycast bench scenarios/box-400.toml` on 32 cores.
