# 16806. A restart of all actors splits the record of a steady flood

Status: fixed

## Found by

A tester, which was a model, in release 0.13.0.

## How it showed

All three actors were killed 5 s into a flood, and started 8 s later. There were two records, 0.46 s apart.

## Cause

An open record is written once a second, so the dead actors had taken samples that they had yet to write. The ingress kept the later ones for the next run. An entry that a restart cut short counted as closed when it was last written, with no allowance for that second or for the hold.

## Fix

Each version of an open entry says until when more traffic would be a part of it, should no other version follow. That is the time of the next version, and the hold. The field is `closed`, which was null in an open entry. Older entries are read as before. The plot of the joined record has no traffic for the time that was never written.

## Test

`Records.WhatADeadActorHadYetToWriteDoesNotSplitAnAttack`. On real processes, a flood of 18 s had two records before, and has one of 18.0 s now.
