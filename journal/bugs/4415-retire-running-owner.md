# 4415. Retiring a running owner soon after its restart gives two owners

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/retire_running_owner.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

An owner is restarted, and then retired with `ingress retire` and `apply`.

Each packet should count at most once. A few count twice, because both replicas count until the old one polls. It showed in 2 of 2 runs. In the last, 3 of 561 packets counted twice.

## Cause

Any replica releases a retired owner's record in `Ownership::revise`, with no cut. Meanwhile `TrafficReplica::stop` keeps the retired one's inputs running until `releases_from`. Read in the code.

## Fix

A retired owner's share stays open until it writes its trail, or its grant has run out. Nobody else counts meanwhile.

## Test

`Grants.PassExactlyFromARunningOwnerThatIsRetired` shows it. It failed when a new owner did not wait for the old one. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
