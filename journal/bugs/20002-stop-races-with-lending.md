# 20002. A stop reads whether routers are being lent while another thread sets that

Status: fixed

## Found by

The thread sanitizer, in `history.faults`, `history.links` and `history.witnesses`. It came with the fix of 4427, and was never released.

## How it showed

Each clean stop of a replica with routers was reported as a data race.

## Cause

`ExporterOwners::stop` asks `Ownership::owes_routers` under the inputs' lock, but the owners' thread set `is_lending_` without it.

## Fix

The flag is atomic.

## Test

Those three tests under the thread sanitizer.
