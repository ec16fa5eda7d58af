# 10001. Kestrel's whole load on a map fills the machine

Status: partly fixed

## Found by

The first runs of `world` and `continent` at full size, by two models.

## How it shows

On 32 cores, `world` saved nothing in time and missed 34 of 146 floods at best. Its switches took 9.5 cores and its meters 7, where `kestrel` needs about 4 and 2.5. [The meters' entry](../regional-sums.md) has the runs.
In [later runs](../runs/figures-0.11.0.md), `world` missed 51 of 146, with 16 unreported. `world-faults`, at half the load, missed 148 of 766 on a disturbed host.

## Cause

After a cold start, every replica used all six regions and their repeats for 10 s. The benchmark's delay, the switches' threads and the meters' light keys cost the rest.

## Fix

See [the whole load on a map](../world-at-full-load.md) and [the meters' entry](../light-keys-on-a-map.md). Shortened runs of all three scenarios have met every bound.
`world` still takes 28 of 32 cores, and on a slower day its replicas' own totals are over 2 s old.

## Test

`tallycast bench scenarios/world.toml`. With thin traffic, the simulator meets the scenario's times.
