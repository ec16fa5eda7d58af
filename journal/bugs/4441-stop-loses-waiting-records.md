# 4441. A clean stop loses records that waited for a template, though the next owner had read them

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/stop_loses_waiting_records.py`.
Its kind is "loss", and it needs one fault.

## How it showed

A router sends the same datagrams to two replicas. The owner misses the one with a new template, and stops cleanly 3 s later, with the exit status 0.

Nothing should be lost. All records of that template from those 3 s are in no total. It showed in 2 of 2 runs. In the last, 145 of 740 packets were lost.

## Cause

`FlowExporter::count` calls `ExporterGate::hear` before it knows whether the sets can be read, so the cut lists them as counted. `ExporterGates::hold_counts` does not know of waiting records. Read in the code.

## Fix

Under [declared owners](../declared-owners.md), records that wait keep their datagram's ticket. The old owner counts those from before its cut whenever their template comes, and the new owner counts the rest. In 0.10.0 an owner that stopped first lost them, with only a line in its log: 68 of 120 packets counted.

Now a replica that stops reading enters a *bequest* in the table of owners: how many sets still wait, and a name for each, made of its datagram's mark and its template's id. A standby or heir keeps the router's latest datagrams undecoded. The holder counts the named sets that it finds among them, or lets them wait for its own template, and reports the number of the rest. Their packets cannot be known.

The names are not in the cut, since the old owner reads on after that, and may yet get the template. Only the replica that held the router when the bequest was written goes by them, so no two count a set.
Passing the standby's template to the owner was not built, since nothing shows that it is the one that the records had. Nor was storing the records in the owner's folder, since an old folder would count them again.

An owner that dies still loses them, which is among the assumptions.

## Test

tests/cluster/test_unread_records.py judges the totals and the reports, and fails on 0.10.0. `Owners.SetsThatAnOwnerCouldNotReadAreLeftToOneReplicaAndOnlyIfTheyWereItsOwn` checks who gets the names.
