# 16107. An ingress's restart splits one flood into two records, with no ingress missing

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0.

## How it showed

The only ingress of a steady flood was down for 3 s. There were two records, and neither named it.

## Cause

A new run's first piece spoke for the last minute, unless its alert was older than the run. The first alert had ended in the silence, so the new run raised another, and claimed that nothing had passed while it was down.

## Fix

A new run speaks only for the time since its start. The actor already marks as missing whatever lies between one piece and the next. There are still two records, since nobody saw the time between them, and both name the ingress.

## Test

`SampleSender.ANewRunLeavesTheTimeSinceTheLastOneMissing`. The tester's script passes.
