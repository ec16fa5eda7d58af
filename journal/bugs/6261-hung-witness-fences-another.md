# 6261. Two sound witnesses save nothing, after one with a hung disk has helped to fence one of them

Status: fixed

## Found by

The outside check of the fixes to saving, run by a model.

## How it showed

Its kind is "hang". Saving needs a switch and two witnesses, and comes back after an outage (S4, M1).

The disks of witnesses 2 and 1 hang, a second apart. After 13 s that of witness 2 works again.

Witnesses 0 and 2 should save. They saved nothing in 25 s, until the last disk worked too. It showed in 2 of 2 runs, and not with the trigger left out.

It is a regression from fe510edb: 0.9.0 passes. The manual says that an outlived witness returns only while both others run. But here the two never outlived it, and could not save.

## Cause

`Seal::misses_third` and `Peer::counts` do not ask whether the survivors are fit. So a stuck witness raises a fence that it cannot store, and the third can return only through its disk. This was read in the code.

## Fix

A witness misses the third only while its partner's last answer was fit, and a fence needs the word of both. Starting the 10 s afresh at each stall was rejected: beside a disk that stalls now and then, a silent witness would never be outlived.

## Test

`SealRules.OneWhoseDiskHangsHelpsToFenceNoOther` and the mutant `stuck_partner_fences`.

## Cost

A fence waits while a survivor's disk is stalled. A disk that hangs in the last 500 ms before the fence is noticed too late, as is one that hangs after it.
