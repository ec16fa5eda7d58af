# 4440. Records that reach a new owner before their template are lost

Status: fixed

## Found by

The outside check of exporters and interfaces, run by a model on release 0.9.0, with the script `exporters/move_before_template_loses.py`.
Its kind is "loss", and it needs plain use.

## How it showed

An IPFIX router turns to another replica, and repeats its template 6 s later.

The records should wait for the template. Those from before the handover are in no total, and `ipfix_without_template` does not count them. It showed in 2 of 2 runs. In the last, 69 of 548 packets were lost.

## Cause

`FlowExporter::count` (inputs/ipfix/ipfix_exporter.cpp) keeps unread sets only at a gate that is open or waiting. Read in the code.

## Fix

Records wait for their template at every gate. The gate judges their datagram when they can be read.

## Test

`Flows.WhatWaitedForItsTemplateCountsAtTheOwnerThatCanReadIt` shows it. It failed when a shut gate kept none. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
