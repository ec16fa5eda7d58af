# 763. sFlow datagrams that were cut short lost samples, with `full`

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

43% of the samples were lost, and no cause was named.

## Cause

A cut datagram counted as one bad sample.

## Fix

It counts as all the samples that it announced and lacks.

## Test

`SflowExport.NamesAnExporterWhoseDatagramsAreCutShort`. The script that first showed it passes.

## Cost

None was measured or is expected.
