# 4121. A replica with a hung disk stops for good in a restore, without exiting

Status: open

## Found by

The outside check of saving, run by a model on release 0.9.0, with the script `saving/hung_disk_misses_restore.py`.
Its kind is "hang", and it needs one fault, and a restore.

## How it showed

Hang replica 2's disk, and add a prefix. The replica still saves. Restore a backup.

It starts again, as it does on a hung disk if no prefix was added. It answers no call for 20 s, and its process stays. It showed in 2 of 2 runs.

## Cause

`PrefixMap::stop` joins the thread that is stuck in `keep` (see 4110), after the inputs and the HTTP server have stopped.
