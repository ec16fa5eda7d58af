# 6261. Two sound witnesses save nothing, after one with a hung disk has helped to fence one of them

Status: open

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "hang". Saving needs a switch and two witnesses, and comes back after an outage (S4, M1).

The disks of witnesses 2 and 1 hang, a second apart. After 13 s that of witness 2 works again.

Witnesses 0 and 2 should save. They saved nothing in 25 s, until the last disk worked too. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from fe510edb: 0.9.0 passes. The manual says that an outlived witness returns only while both others run. But here the two never outlived it, and could not save.

## Cause

`Seal::misses_third` and `Peer::counts` do not ask whether the survivors are fit. So a stuck witness raises a fence that it cannot store, and the third can return only through its disk. This was read in the code.

## Test

`tests/open/cases/seal/hung_witness_fences_another.py`
