# 512. A meter's complete list lacked a key that was over its limit

Status: fixed

## Found by

The outside check of clients, run by a model.

## How it showed

A key sent five times its quota of a 10 s window at once. A second later it was on no list.

## Cause

A subject left the list five lists after its last record, however long its window was.

## Fix

It stays listed for one window after it was last busy.

## Test

`Coverage.AKeyStaysListedWhileItsBurstIsInTheLatestWindow`. The script that first showed it passes.

## Cost

Lists of long windows are longer.
