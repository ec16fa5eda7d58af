# 149. A forked or restored process repeats its nonces

Status: open

## Found by

A reading of the project's records.

## How it showed

It was read from the code, and has not been run.

## Cause

A copy of a process signs with the same key and counter as the original, and nothing detects the copy.

## Fix

None. The header forbids forking with a running node, and two copies of one life would break P1 under any signature. Detecting a fork and refusing to sign is left to try; that would not cover a restored virtual machine.

## Test

None.

## Cost

None.
