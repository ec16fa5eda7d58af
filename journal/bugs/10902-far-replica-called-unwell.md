# 10902. A healthy far replica was called unwell

Status: fixed

## Found by

A model's reading of the detector and the commands, before regions were released.

## Cause

Its totals are always past the freshness bound. So `status` listed it as a problem, `TallycastStale` would have fired for ever, and the page was grey and drew no plot for totals over 250 ms old.

## Fix

Totals that are only as old as the distances explain are called current. Reads still say that they are not fresh.

## Test

`TotalsAreCalledStaleOnlyPastWhatDistanceExplains` in `tests/unit/service/regions_test.cpp`, and the last case of `packaging/prometheus/alerts_test.yml`.
