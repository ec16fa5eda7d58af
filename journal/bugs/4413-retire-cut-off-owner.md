# 4413. Retiring a cut-off owner counts its traffic twice

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/retire_cut_off_owner.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

The owner is cut off, and is retired, which the manual offers for this case. Its link comes back 8 s after the other replica has taken over.

Each packet should count at most once. All packets between the takeover and the end of the cut count twice. It showed in 2 of 2 runs. In the last, 404 of 872 packets counted twice.

## Cause

`Ownership::revise` releases a retired owner's record at once. The retired replica counts on, and `TrafficReplica::stop` saves all of that when it learns of its retirement. Nothing fences its updates. Read in the code.

## Fix

Counts enter the totals only under a grant that the witnesses have confirmed within 3 s. Others are held, and are then judged against the other replicas' trails. A retired owner's share stays open until it writes its trail, or its grant has run out. Nobody else counts meanwhile.

## Test

`Grants.RunOutAtACutOffOwnerThatIsForcedAwayOrRetired` shows it. It failed when an open gate counted with no grant, and when a new owner did not wait for the old one. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
