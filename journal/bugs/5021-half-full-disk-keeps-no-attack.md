# 5021. After a restart, an actor stores no attack unless its disk has room for a second copy of the history

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/half_full_disk_keeps_no_attack.py`.
Its kind is "promise", and it needs one fault, and a restart.

## How it showed

Restart an actor with 5,000 attacks on a disk whose free room is half of the history's size. Let one attack come, and stop it cleanly.

The attack, of about 3 KiB, is stored. It was not, with over 3 MiB free, in 2 of 2 runs.

## Cause

Read in the code. `AttackHistory::keep_file` begins each run with a whole rewrite, and never falls back to appending. It reports the failure, and tries again every second. Each try fills the disk for a moment, which could end a witness that shares it; that was not tried.

## Fix

A run appends to the file that it has read, after cutting off any torn last line. The rewrite only tidies. If it fails, it is tried again after ten minutes, and lines are appended meanwhile.

## Test

`StoredHistory.ANewRunAddsToItWithNoSecondCopyEvenAfterHalfALine`.

## Cost

None.
