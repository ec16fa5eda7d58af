# 4344. A ban that is tried on a rehearsal of a restore is carried out by the real cluster

Status: open

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/rehearsed_restore_bans_for_real.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

Keep a copy of the folder, apply one more limit, and take a backup. Give every node a spare host in the copy, start those, and restore there. Ban an address through a spare replica.

The real cluster should see nothing of it. The call got 200, and the real leading actor wrote the `ban`. It showed in 3 of 3 runs.

## Cause

As in 4302. The spare replica takes the real actors' addresses from the backup, and passes the order to them. `CallSignature` covers neither the history nor the caller's address.
