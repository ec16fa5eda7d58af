# 4450. Late copies of a new agent's first datagrams count again

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/late_copy_of_first_datagrams.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

An agent starts, and a relay delivers its first 150 datagrams again 3 s later. The agent goes on with number 151.

Each should count once. All 150 count twice. It showed in 2 of 2 runs. In the last, 150 of 200 packets counted twice.

## Cause

`SflowExporter::has_sent_anew` takes a copy of number 1 for a restart after `kShortestRun`, and then each copy that follows it, though all uptimes are equal to the millisecond. Read in the code.

## Fix

A numbered datagram whose every byte has come from that router before is a copy. Nothing guesses at a restart any more, and `SflowRepeats` is gone. A probe that replays one file with the same numbers and uptimes counts once.

## Test

`test_late_copies_of_an_agents_first_datagrams_count_once`, in tests/cluster/test_owners.py, has the case that was left: whole seconds, the original pace and another port. It judges the total.
