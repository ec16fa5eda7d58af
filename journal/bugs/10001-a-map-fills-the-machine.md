# 10001. Kestrel's whole load on a map fills the machine

Status: open

## Found by

The first runs of `world` and `continent` at full size, by two models.

## How it shows

On 32 cores, `world` saved nothing in time and missed 34 of 146 floods at best. Its switches took 9.5 cores and its meters 7, where `kestrel` needs about 4 and 2.5. [The meters' entry](../regional-sums.md) has the runs.
In [later runs](../runs/figures-0.11.0.md), `world` missed 51 of 146, with 16 unreported. `world-faults`, at half the load, missed 148 of 766 on a disturbed host.

## Cause

It has not been profiled. Every region's meters add up the world's heavy keys in real time, no key rests on a map, and twelve switches each wake for small batches. A replica that takes a late switch for lost doubles its region's signals, which may make the overload last.

## Test

`tallycast bench scenarios/world.toml`. With thin traffic, the simulator meets the scenario's times.
