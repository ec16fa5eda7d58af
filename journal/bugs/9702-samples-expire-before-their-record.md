# 9702. Samples expire before their record has its turn

Status: fixed

## Found by

A model read the code for a cause of [9704](9704-crowd-of-floods-has-extra-records.md). It was in no release.

## Cause

An actor dropped samples that no record had read within 5 s, and did not mark the loss. Among thousands of alerts a record's turn comes every 2 s at best, and later on starved cores.

## Fix

Samples wait 20 s for their record, which is as long as their subject is remembered. An actor that is behind holds them meanwhile. A still longer wait is left to 9704.

## Test

`SeededRecords.SamplesWaitForARecordWhoseTurnComesLate`.
