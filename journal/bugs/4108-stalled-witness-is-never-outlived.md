# 4108. Beside a witness with a hung disk, one clean restart stops all saving

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/stalled_witness_is_never_outlived.py`.
Its kind is "hang", and it needs one fault, and a restart.

## How it showed

Hang witness 2's disk. After 15 s, restart witness 0 with SIGTERM and its own folder.

The two healthy witnesses save, as they do if the third is dead. Nothing is saved in 30 s. Witness 0 reports no problem, before or after. It showed in 2 of 2 runs.

## Cause

`Seal::on_vector` counts any answer as a sign of life, so the third is never missed. But `WitnessMachine::on_witness_vector` lets a recovery go on only once each other witness has the new life on its disk.

## Fix

A witness whose write has stalled says so, and the other two miss it as they do a silent one, and report it. It takes no new life until a write has been synced. See [sick-witnesses.md](../sick-witnesses.md).

## Test

`SealRules.OneWhoseDiskHangsIsOutlived`, the mutant `stall_untold`, `SealedWitnesses.GoOnBesideASickOneInSeededRuns` and `tests/cluster/test_sick_witness_slow.py`.

## Cost

After a stall of over 10 s, the witness returns only while both others run.
