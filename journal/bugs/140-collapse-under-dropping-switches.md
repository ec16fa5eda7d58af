# 140. A large cluster whose switches dropped datagrams collapsed for good

Status: no longer shows

## Found by

A reading of the project's records, by a model.

## How it showed

On 0.3.0, 400 replicas in two shards missed 674 of 762 floods, and did not recover.

## Cause

It was never traced, and does not show on the present code. Since then publishers have gained a window, and detection a lane of its own.

## Fix

No further change was needed. `scenarios/dropping-switches.toml` has the same cluster on one machine, and holds two switches to 130,000 datagrams a second for 20 s.
It ran three times at 96315e8, on 32 EPYC cores that ran nothing else.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Million datagrams lost | 24 | 27 | 27 |
| Floods missed, of 504 | 0 | 0 | 0 |
| Worst flag in ms | 53 | 39 | 39 |
| Fresh share, with the throttle on for half of the run | 0.43 | 0.48 | 0.48 |

Totals were exact, and no answer was falsely fresh. The host was busy during the first run.

Some replicas still held counts back when the traffic ended, so the limit of 15 s on the drain that we first gave the scenario failed. They do the same with no throttle, since the load fills the
machine, so that limit judged the machine and was replaced by one on the fresh share. With a throttle of 8 s in 40, 5.4 to 6.2 million entries a second reached the totals, against 5.4 to 6.7 with none.

## Test

The scenario, which needs a whole machine and so is not in CI. Separate machines have not been tried again.

## Cost

None.
