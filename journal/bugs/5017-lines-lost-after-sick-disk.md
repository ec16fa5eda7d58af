# 5017. A ban that comes and goes while the file of JSON lines is stalled never gets a line

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/lines_lost_after_sick_disk.py`.
Its kind is "loss", and it needs one fault.

## How it showed

The disk of the JSON lines hangs in one write. Ban another address, unban it 4 s later, and let the disk recover.

A late `ban` and `unban`. Neither was written, no problem stayed, and `action_line_failures` was 0, in 2 of 2 runs. A backlog seems to do the same with a sound disk: in one run on a busy host with `linger_ms = 5000`, 4,509 bans were listed at once, and only 748 ever got a line.

## Cause

Read in the code. `Coordinator::notifications` (bans/notifications.cpp) compares the present bans with what was last written. That suits a script, but a log needs a queue of events.

## Fix

In each step the leader notes every change of a ban or route in a backlog, and the writer works through that in order.

## Test

`BansThatComeAndGoWhileTheLinesStallAreLoggedLater` in tests/unit/act/notifications_test.cpp.

## Cost

The backlog is in memory, and holds 65,536 lines. Lines beyond that, and those of a leader that gives way, are dropped and reported. A leader that dies takes its backlog with it.
