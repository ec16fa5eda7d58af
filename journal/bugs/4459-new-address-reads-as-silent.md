# 4459. A router that restarts with another source address makes its replica `blind`

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/new_address_reads_as_silent.py`.
Its kind is "promise", and it needs plain use.

## How it showed

A router restarts, and sends to the same replica from another address.

Both are allowed. After 35 s the replica is still `blind` with `sflow_silent`, and by the code it stays so for a day. It showed in 2 of 2 runs.

## Cause

`SflowSource::place` follows a new address only if the numbers go on, so the old entry stays as a silent exporter. Read in the code.

## Fix

A silent exporter is no longer reported if its sub-agent has since come from a new address, with the same start or a recent one. Each newcomer stands for one exporter, and an address that `exporters` names by itself is still missed. The old entry is kept: on paper, erasing it made quiet namesakes erase each other for ever.

## Test

`SflowRuns.AnExporterThatRestartsWithAnotherAddressIsNotMissed`, which failed on the unfixed code.

## Cost

A dead router is not reported once a newly started one has taken its agent address.

## Since routers are declared

A router is known by its declared addresses, so no newcomer stands in for a dead one, and the cost above is gone. `SflowRuns.AnExporterThatRestartsWithAnotherAddressIsNotMissed` now declares them, and any other address is named as undeclared.
