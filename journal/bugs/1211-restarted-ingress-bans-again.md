# 1211. A restarted actor that is also the ingress bans an unbanned flood again

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

In 3 of 3 runs it ran the script and announced the route, and took both back 0.1 to 0.5 s later.

## Cause

This was read in the code, and not traced. While it was away, the other actors' wishes lingered. Its new proof passes for a new flood until they renew them.

## Fix

None has been tried yet.

## Test

`open.1211` in `tests/open`, which is expected to fail.
