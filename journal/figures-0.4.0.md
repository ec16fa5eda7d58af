# The timed runs of release 0.4.0

[The manual](../docs/performance.md) has the figures that stand. This file has every run behind them, and the earlier ones.

## Before the meter pool and the final window

On a slow 32-core machine, at 805992f and alternately with 0.3.0. Each cell has three runs.

| | 805992f | 0.3.0 |
| --- | --- | --- |
| `kestrel` for 8 s: flag p99 in ms | 41, 47, 42 | 1,038, 180, 111 |
| Floods missed | 0, 0, 0 | 12, 0, 0 |
| Million entries a second, of 40 offered | 14 to 17 | 5, 26, 28 |
| `box-400` for 4 s: floods missed | 30 to 38 | 30 to 38, with 20 to 25 false flags |

Where the machine is too small, the fast lane takes its share first, and so fewer entries are saved each second than before.
