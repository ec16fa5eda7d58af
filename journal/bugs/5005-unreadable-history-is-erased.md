# 5005. An actor that cannot read its history at one start erases it, and all its packets

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/unreadable_history_is_erased.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Record five attacks. Make `attacks` belong to root with mode 0600, as a copy by root would. Start the actor as its own user, let one attack come, mend the owner, and restart.

A report, and nothing lost. No problem was shown. All 5 attacks and all 10 or 11 files of packets were gone for good, in 2 of 2 runs.

## Cause

Read in the code. `AttackHistory::load` (node/attacks/attack_history.cpp) takes a failed open or read for an empty file. `PacketStore` then deletes the files that have no record, and `keep_file` renames a new file over the old. A passing read error would do the same. `BoardFile::read` ignores such errors too.

## Fix

A file that cannot be opened or read is now unknown, and not empty. The actor reports it, writes nothing to it, keeps every file of packets, and tries again each second. New attacks stay in memory meanwhile, under serials from the wall clock, so that they clash with none in the file. Once it can be read, both are merged.
Refusing to act would have been simpler, but the history is no reason to leave a flood unbanned.

## Test

`StoredHistory.AStartThatCannotReadItLosesNeitherOldAttacksNorNewOnes`.

## Cost

An actor that stops before it can read the file loses that run's attacks, as its report says. The other actors have them.
