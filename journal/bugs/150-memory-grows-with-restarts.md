# 150. Memory grows with restarts

Status: open

## Found by

A reading of the project's records, by a model.

## How it showed

A witness grew from 68 to 83 MiB in a soak of 0.3.0. A soak of 96315e8 did not level off either. It ran for 1,835 s, with 8 replicas that took sums from two aggregators, 238 restarts and 522 pauses, on a machine with a load of 100 to 150.
These are the most MiB in each sixth of it, at nodes that were never killed after the first two minutes.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| A witness's memory | 66 | 67 | 67 | 70 | 70 | 71 |
| An aggregator's memory | 97 | 101 | 102 | 107 | 107 | 111 |
| A replica's memory | 67 | 77 | 74 | 77 | 78 | 87 |
| A switch's memory | 26 | 28 | 28 | 28 | 29 | 28 |
| A witness's folder | 30 | 41 | 51 | 73 | 50 | 60 |

The record of its 69,962 saved publishes had no wrong answer, alert or ban. Some time bounds were missed, which cannot be judged under that load: 49 returns to normal, 4 ends of bans, and 38 flags on starved hosts.

    tests/history/run.py --seed 7107 --replicas 8 --aggregators 2 --rate 100 --spray 100000 --seconds 1800 --survivors-after 120 --no-deadlines

## Cause

Each past life keeps 384 bytes, which is documented. The rest is untraced.

## Fix

None yet. The next step is the same soak with an aggregator and a replica under a heap profiler.

## Test

None, since the growth takes half an hour to show.
