# 10501. A partial subscriber names a publisher that held counts back as silent

Status: fixed

## Found by

The simulator, with `--grow --seed 5 --trial faults`, once the new wire format had changed its draws.

## How it showed

For a few milliseconds, an answer named a healthy publisher as silent. It should have named it as holding counts back.

## Cause

The ledger and the proof each kept a flag for whether a publisher holds counts back. A manifest set only the ledger's. The update that ended the holding then looked to the proof like the end of a silence.

## Fix

The proof asks the ledger, and its own flags are gone.

## Test

`Runs/Growth.KeepsEveryPromise`, whose fifth seed failed without the fix.
