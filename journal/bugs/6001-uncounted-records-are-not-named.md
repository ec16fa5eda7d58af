# 6001. After a rolling restart, fresh answers lack all flow records that wait for a template, and name nobody

Status: fixed

## Found by

The outside check of freshness, run by a model.

## How it showed

Kind: wrong. It needs plain use. By P4 and docs/overload.md, answers name a replica whose inputs have traffic uncounted for 300 ms, "whatever delays it". They are stale while most replicas do.

Three replicas each get IPFIX from a router. Restart them in turn, and send records for 5 s with no template.
Expected: 360 packets, or a stale answer that names the three. Got: 60 packets, marked fresh, with both lists empty. The other 300 counted when the template came. It showed in 2 of 2 runs, and not when each datagram had its template.

## Cause

`Inputs::note_added_until` asks only `ExporterGates::hold_counts`. That does not see `FlowExporter::waiting_`, where records wait up to an hour for a template or a rate. This was read in the code.

## Fix

An input says when flow records wait, unless another replica owns their exporter, and the replica is then named as holding counts back.

## Test

`Flows.WhatWaitedForItsTemplateCountsAtTheOwnerThatCanReadIt` shows it. It failed when the input did not say so. The script that first showed it now passes.

## Cost

[The design](../replaced/owners-by-trails.md) has the costs, and what failed on the way.
