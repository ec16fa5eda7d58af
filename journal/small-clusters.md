# Small clusters get meters

## The problem

Under 32 replicas, each one metered every signal and merged every update, so 24 took 9 cores.

## Options

These are single runs of `small` for 3 s, on 32 cores whose host took some time away. They give the cores of all nodes, and the flag p99.

| replicas | no aggregators | three aggregators, with sums | three aggregators, with updates |
| --- | --- | --- | --- |
| 24 | 9.9, 16.7 ms | 4.1, 19.3 ms | 6.7, 16.7 ms |
| 8 | 2.7, 16.1 ms | 1.8, 17.0 ms | 3.1, 16.2 ms |

## The choice

New clusters get aggregators and sums from 12 replicas on. Meters alone gain only half as much at 24, and lose at 8.
Sums are cheaper at 8 too, but by under a core. That does not pay for three more processes, and for own totals that converge in 160 ms and not 4. Twelve itself was not measured.
