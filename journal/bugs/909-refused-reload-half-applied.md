# 909. A refused reload applies half of the rules

Status: fixed

## Found by

The outside check of stress, run by a model.

## How it showed

With 17 windows, `check` passed, a replica exited at its start, and a reload that failed had lifted a ban by hand.

## Cause

Limits on the whole file were tested only when the detector built its table, which was after the actors had the new rules.

## Fix

`RulesFile::compile` builds that table too, and `check`, start, reload, `prefixes` and `renumber` all go through it.

## Test

`test_checked_changes.py`.

## Cost

The table is built twice at each load.
