# 4437. A short failover to another replica is lost, and nothing is reported

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/detour_not_counted.py`.
Its kind is "loss", and it needs plain use.

## How it showed

An IPFIX router numbers its datagrams for each collector. It sends to its second replica for one second, and then to its owner again.

That second should count, or be reported. It is in no total, and no replica reports a cause. It showed in 2 of 2 runs. In the last, 42 of 703 packets were lost.

## Cause

Counts at a shut gate are used only if the owner is quiet for `kReleasedAfter`. `ExporterGate::hear` later drops them without setting `left_out`, and `owner_lacks_some` passes over spells under 1.5 s. Read in the code.

## Fix

A replica judges what it got against the owner's trail every few seconds. With one series of numbers it counts the detour. With two it cannot be sure, so it adds the packets to `traffic_left_out_packets`, and reports `sflow_shared`.

## Test

`Turn.ForOneSecondIsCountedOrReportedByItsWeight` shows it. It failed without claims, and without the judging by time. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
