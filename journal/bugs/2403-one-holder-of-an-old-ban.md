# 2403. Only one host undoes a ban that several ran under 0.3.0

Status: fixed

## Found by

A lead from an earlier round of checks, followed up by a model.

## How it showed

By reading, and in a unit test alone: of two actors whose records in a backup of 0.3.0 had the ban in force, one was taken to hold it.

## Cause

The holder was taken from the one record that stands.

## Fix

Every actor whose own record has the ban in force holds it.

## Test

`Backup.ABanOfRelease020IsStillRead` in `tests/unit/act/storage_test.cpp`.

## Cost

After such an upgrade, a host may run an unban script that it did not need.
