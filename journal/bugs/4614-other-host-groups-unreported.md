# 4614. An ingress whose groups for hosts have other prefixes hides floods, and no node says so

Status: fixed

## Found by

The outside check of flags, run by a model on release 0.9.0, with the script `flags/other_host_groups_unreported.py`.
Its kind is "wrong", and it needs one fault.

## How it showed

Start one replica with an older rules file, in which a group with `host_pps` lacks one prefix. Send five times the limit through it to a host there.

The nodes should say `other_rules`. No replica flags the flood, and `/v1/status` of neither speaks of the rules. It showed in 2 of 2 runs.

## Cause

The digest in `TargetTable::TargetTable`, in src/protocol/fast/rates/target_table.cpp, covers names, rates and windows. It leaves out the groups' prefixes, `host_v6_length` and allowed parts, which each ingress applies by itself. This was read in the code.

## Fix

[An address's terms come from one place](../terms-by-address.md). The digest in signals and reports covers every range, with its limits and the lengths of its targets.

## Test

`TargetRanges.TheDigestCoversAllThatAnIngressCountsBy`.

## Cost

Nodes of this release and of 0.9.0 take each other's limits for hosts to be different.
