# 1126. A script that is first named during an upgrade from 0.3.0 is never told of the bans in force

Status: fixed

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

0.3.0 had a ban by hand and no script. The rules gained one during the upgrade, which was never run for that ban.

## Cause

0.3.0 did not record whether it had a script, and the present one was taken to have been told.

## Fix

Such a ban is in doubt, so the script is run for it.

## Test

`test_the_bans_of_0_3_0_are_taken_over` in `tests/cluster/test_actors.py`. The finder's script passes.

## Cost

At an upgrade from 0.3.0 or 0.2.0, a script that had been told is run once more for each ban that stands.
