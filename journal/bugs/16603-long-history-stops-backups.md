# 16603. With regions, `backup` fails after a long history of prefix changes

Status: fixed

## Found by

A tester of operators' commands on release 0.13.0, which was a model.

## How it showed

After 620 changes of 700 prefixes, with the nearest witness stopped, `backup` failed every time.

## Cause

Each such change is a cell. The witness read them one after another across an ocean, and the command waits for 120 s. A replica with no cache read its log in the same way.

## Fix

`ControlRegister::read_all` overlaps up to 48 reads. It begins with one, and adds more only while they end within a third of the limit, so a narrow link is not shared until every read is late. It gives up only when none has been answered for the whole limit.
The tester's backup took 9 s on a busy machine. A shard's 32 MiB make at most 4,096 cells, which would take about a minute at that pace. That was not run.

## Test

`Cells.ABackupOfManyTakesLessThanARoundTripForEach`.
