# 4406. A source address that changes within 5 s of the first datagram leads to two owners for good

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/early_address_change_two_owners.py`.
Its kind is "wrong", and it needs plain use.

## How it showed

A router changes its source address 2 s after its owner first heard it. Later it also sends to a second replica, from the old address.

Each packet should count once. All packets after the second step count twice. No lasting cause is reported. It showed in 2 of 2 runs. In the last, 499 of 931 packets counted twice.

## Cause

The run moves to the new address, so `ExporterGate::hear` takes `settled_boot`, which is empty for 5 s and whenever datagrams are late. With no start to compare, `Ownership::enter` makes a second record. Read in the code.

## Fix

A gate takes a run's start from the first datagram that it gets of that run, and corrects it later. Every write now merges the records of one agent that share a start, whoever owns them.

## Test

`OneRouter.IsKnownByItsStartAtAnAddressToWhichItsRunHasMoved` shows it. It failed when only a settled uptime gave a start. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
