# 5007. While the file of JSON lines is stalled, a killed actor cannot start again

Status: fixed

## Found by

The outside check of limits and exhausted resources, run by a model on release 0.9.0, with the script `stress/stalled_lines_keep_ports.py`.
Its kind is "hang", and it needs one fault, and a restart.

## How it showed

The disk of the JSON lines hangs during a ban. The leader's own folder is sound. Kill the leader, and start it again.

It starts. Every start failed with "Address already in use", in 2 of 2 runs. Its ingress is not counted meanwhile.

## Cause

Read in the code. `write_in_child` (bans/file.cpp) writes in the child of a `vfork`, which has a copy of every descriptor: the node's UDP and HTTP ports, and its inputs. The child outlives the node. systemd would send it SIGKILL too, but that does not end a write to a hung local disk.

## Fix

The writing child first closes every descriptor but the ones that it writes to.

## Test

`AWriteThatHangsKeepsNoOtherFileOpen` in tests/unit/act/notifier_test.cpp.

## Cost

None.
