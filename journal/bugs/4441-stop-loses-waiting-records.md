# 4441. A clean stop loses records that waited for a template, though the next owner had read them

Status: open

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/stop_loses_waiting_records.py`.
Its kind is "loss", and it needs one fault.

## How it showed

A router sends the same datagrams to two replicas. The owner misses the one with a new template, and stops cleanly 3 s later, with the exit status 0.

Nothing should be lost. All records of that template from those 3 s are in no total. It showed in 2 of 2 runs. In the last, 145 of 740 packets were lost.

## Cause

`FlowExporter::count` calls `ExporterGate::hear` before it knows whether the sets can be read, so the cut lists them as counted. `ExporterGates::hold_counts` does not know of waiting records. Read in the code.

## Fix

Under [declared owners](../declared-owners.md), records that wait keep their datagram's ticket. The old owner counts those from before its cut whenever their template comes, and the new owner counts the rest.

An owner that ends before the template has come loses them, and logs that. Their weight cannot be known without the template, and the replica that could read them was not keeping them. That falls under the assumption about an owner's death.

## Test

`test_records_that_waited_for_a_template_count_once_across_a_move`, in tests/cluster/test_owners.py, judges the total.

## Checked by another model

The argument holds for an owner that dies. It does not cover the steps above, a clean stop with a standby that has the template, since the standby could keep those records and count them.
In tests/open/cases/routers/stop_loses_waiting_records.py, 68 of 120 packets counted. The owner exited with 0, and only a line in its log told of the loss, with no number. A fix must have the cut name the datagrams that still wait.
