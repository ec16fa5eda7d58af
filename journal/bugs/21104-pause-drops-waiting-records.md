# 21104. After a move, a short pause of the router makes the old owner give up the records that wait for a template

Status: fixed

## Found by

A model as tester of the fix of [16404](16404-move-strands-waiting-records.md), on 7612ecf4. Its kind is "loss". It breaks the promises that records wait an hour for their template, and that a move loses nothing if the router sends to both. It needs a router that is silent for a few seconds. It is new: release 0.13.0 passes the same script.

## How it showed

Records had waited at the owner for 4 s when the router began to send to a second replica too, and was moved there. Later it exported nothing for 5 s, and then sent its template to both.
Of 910 packets 711 counted, and 199 sets were reported as given up. It showed in 2 of 2 runs. Without the pause all counted.

## Cause

`FlowExporter::follow_estate` takes a silence of `silent_after`, here 3.25 s, to mean that the router has left for good. It leaves all waiting sets to the holder, which can count only those that it has heard itself.

## Fix

The old owner cannot tell a pause from a router that has left, so it still offers its sets, but now keeps them unread. After its search, the holder answers in the table of owners with the names that it did not find, and the old owner lets those wait again. Records that have no name are never counted elsewhere, so they just go on waiting.
An answer is a bequest of no sets, so the table's format is the same. A holder that finds a bequest at its first look gives none, since its earlier life may have counted the sets.

The holder still reports the sets that it did not find, as "up to" so many, even if the old owner counts them later. To keep them unreported for the hour would have undone [16404](16404-move-strands-waiting-records.md).

## Test

`test_the_old_owner_counts_that_rest_if_the_router_had_only_paused`, in tests/cluster/test_unread_records.py. The first script passes.
