# 4104. A backup from a witness that hears the others late lacks seconds that it claims

Status: fixed

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/backup_from_delayed_witness.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Delay the datagrams to witness 2 by 4 s, and go on publishing. Take backups until one comes from that witness. Restore it.

At least the 190 publishes that were saved before the backup's stated time. It has 141. It showed in 3 of 3 runs.

## Cause

`WitnessMachine::on_witness_vector` dates a vector by when it was read, and `holder_in` allows a fixed second for its way. `VectorExchange` has one token for a whole run, so an answer cannot be tied to its question. The late witness thus looks as current as the others, and `find_sources` in `cli/backup.cpp` may choose it. By the code, a vector that waits in a paused witness's socket is misdated too.

## Fix

As for [4103](4103-backup-vouched-for-by-hung-disk.md). The proof dates another witness's vector by what the receiver's own clock had surely reached when it was captured, so a delay or a pause only makes the proof older.

## Test

`Library.AWitnessThatHearsLateGivesABackupAllThatItClaims` in tests/unit/library/holding_test.cpp.

## Cost

None.
