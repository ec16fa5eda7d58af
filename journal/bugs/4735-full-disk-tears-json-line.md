# 4735. After a full disk, a ban's JSON line is glued to a torn one and cannot be read

Status: fixed

## Found by

The outside check of bans and orders, run by a model on release 0.9.0, with the script `bans/full_disk_tears_json_line.py`.
Its kind is "loss", and it needs one fault.

## How it showed

Let the disk of `json_lines` fill in the middle of a ban's line. Free some room.

Expected a line for the ban that parses. The file had `{"version":1,"action":"ban",...,"time":"202{"version":1,...}` as one line. It showed in 2 of 2 runs.

## Cause

Read in the code. `Notifier::append` (actor/notifier.cpp) retries after a short write without ending the torn line. `BoardFile::append` does guard against that.

## Fix

A line that follows a torn one starts with a line's end.

## Test

`ALineIsNotJoinedToOneThatWasCutShort` in tests/unit/act/notifier_test.cpp.

## Cost

The file's last byte is read before each line.
