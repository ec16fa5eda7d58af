# 4322. A replica with a stalled disk takes no revision, and saves publishes from a revoked token

Status: same as 4111

## Found by

The outside check of configuration and access, run by a model on release 0.9.0, with the script `config/stalled_disk_keeps_token.py`.
Its kind is "security", and it needs one fault.

## How it showed

Freeze the file system of one replica's folder. Apply a limit, and then revoke a token.

The token should stop working. A publish with it got 200. Each `apply` took 30 s, and said "Not reached. Each catches up by itself". `status` blamed the network. It showed in 2 of 2 runs.

## Cause

`RevisionFollower::take` writes the copy while it holds `taking_`, so every later revision waits for the disk.
