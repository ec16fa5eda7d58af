# 155. A fresh answer does not name a publisher whose counts are late

Status: fixed

## Found by

A reading of the project's records, and then the outside check of histories, run by a model.

## How it showed

Some twenty seeds of 0.4.0 broke a promise or a bound. In one, a fresh answer did not name a publisher that held counts back. Later, in two of four records on an overloaded machine,
fresh answers did not name publishers whose counts were 0.5 to 2.7 s late.

## Cause

In three places, the names and the totals had different sources.

- A replica that takes only some topics passed over updates, and with them their holding flag.
- An aggregator took the names from stamped updates, and the totals from saved ones. So for up to 100 ms after a drain or a silence, it named nobody and lacked the late counts.
- The first update of a drain's last tick, or of the tick after a pause, ended the naming, although the tick's other updates might be lost or late.

The old seeds replay only on their own commits, and neither they nor those two records were traced.

## Fix

Manifests carry the holding flag, and a publisher whose stream a snapshot advanced counts as silent until its next update. An aggregator goes on naming a publisher until
all that was stamped by its return is in the totals. Every update of a late tick but the last has the holding flag.

## Test

`WithSumsAPublisherIsNamedUntilItsLateCountsAreSaved` and `APublisherIsNamedUntilAllOfALateTickHasCome` in `tests/sim/freshness_rules_test.cpp`.

## Cost

A flag in each manifest. With sums, a publisher is named for as much longer as saving takes.
