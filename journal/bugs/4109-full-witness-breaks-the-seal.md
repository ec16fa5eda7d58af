# 4109. A witness with a full disk breaks the seal each time that it is started

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/full_witness_breaks_the_seal.py`.
Its kind is "hang", and it needs one fault, and a restart.

## How it showed

Fill witness 2's disk. It exits, and is outlived. Start it again, as its unit does. When it has exited again, restart witness 0.

The two healthy witnesses save. Nothing is saved in 30 s, however often the full one is started. It showed in 2 of 2 runs. The back-off makes such starts rarer, but each one opens the gap for about 3 s.

## Cause

`WitnessMachine::learn` announces a new life, which voids the seal, before the witness has written anything. It then fails at its first write.

## Fix

Before it chooses a life, a witness syncs a scratch file and reserves room for a checkpoint. See [sick-witnesses.md](../sick-witnesses.md).

## Test

`SealRules.AStartOnASickDiskLeavesTheSeal`, the mutant `disk_untried`, the model's `needs_trial`, `Disks.AnEmptyWriteLeavesNoFileAndFailsWithoutRoomForACheckpoint` and `tests/cluster/test_sick_witness_slow.py`.

## Cost

Each recovery has one more sync.
