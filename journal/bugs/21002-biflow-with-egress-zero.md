# 21002. A biflow's answers are lost in silence if its egress is 0

Status: fixed

## Found by

A model as tester of the fix of [16415](16415-biflow-answers-at-wrong-port.md), on bbbc48cc. Its kind is "loss", and it needs plain use. It breaks P1 and P9. Release 0.13.0 has it too.

## How it showed

A probe on a border port sent RFC 5103 records that name that port as the ingress. Its template also had an egress, which it left at 0, for unknown.
The answers were three times the limit. None of their 300,000 packets was counted, no alert came, and detection was `full` with no cause.
With the egress left out of the template, all were counted and flagged.

## Cause

It was read in the code. `RecordCursor::reverse_flow` takes a reverse port of 0 for unstated. But it asks only `has(kOutput)` of the forward egress, so the answers get the port 0, which is no border port.

## Fix

An egress of 0 now counts as not stated, so the answers come by the flow's one port.

## Test

`FlowLimits.AProbeThatNamesOnePortSeesTheAnswersThere` failed before the fix. The finder's script passes.
