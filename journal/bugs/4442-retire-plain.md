# 4442. Retiring a healthy owner loses and doubles samples, where a clean stop does neither

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/retire_plain.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Twelve routers send the same datagrams to their owners and to one more replica. The owners are retired as the guide says.

Nothing should be lost or doubled. A fraction of a second of some routers is lost, or counts twice. It showed in 2 of 2 runs. In the last, 3 of 3,849 packets were lost, and 21 counted twice.

## Cause

In `Ownership::revise` another replica releases the record before the owner has written its cut. Read in the code.

## Fix

A retired owner's share stays open until it writes its trail, or its grant has run out. Nobody else counts meanwhile.

## Test

`Grants.PassExactlyFromARunningOwnerThatIsRetired` shows it. It failed when a new owner did not wait for the old one. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
