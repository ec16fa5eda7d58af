# 623. A sub-agent that sent only counters made detection `blind`

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

All samples counted, and `sflow_no_samples` paged.

## Cause

Each sub-agent was judged by itself.

## Fix

One that has never sampled is not judged while another of its agent has.

## Test

`SflowExport.ASubAgentThatSendsOnlyCountersIsNoFault`. The script that first showed it passes.

## Cost

None was measured or is expected.

## Tried

A router that changes its agent address is still reported as silent under the old one, for a day or until the replica restarts. Behind a relay that looks the same as one router dying and another coming.
