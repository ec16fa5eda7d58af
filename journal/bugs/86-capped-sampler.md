# 86. A router that caps its samples hides a flood

Status: fixed

## Found by

A check of release 0.4.0, run by a model.

## How it showed

A router sent 700 samples a second and reported no drops, while its sample pool showed ten times the limit. There was no alert, and detection was `full`.

## Cause

The sample pool was not compared with the samples that came.

## Fix

A shortfall against the pool is reported as `sflow_drops`, and detection is then `blind`. See [counting-once](../counting-once.md).

## Test

- `SflowExport.NamesAnExporterThatCapsItsSamplesWithoutCountingDrops` in `tests/unit/ingest/sflow_test.cpp`

The finder's scripts were run on 0.5.0 before its later fixes, on a loaded machine. Both scripts passed.

## Cost

The flood is still not flagged, since scaling by a pool that is seldom updated could ban wrongly.
