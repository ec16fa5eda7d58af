# 16415. A biflow's answers are put at the wrong port

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

The answers in RFC 5103 records came by a border port, at three times the limit. None was counted, and detection was called full.

## Cause

`RecordCursor::reverse_flow` overwrote the answers' own interfaces with the forward ones, and then swapped them. A probe that names no egress so gave its answers the port 0.

## Fix

The answers' own ports hold where a record states them. Otherwise they come by the flow's egress, or by its one port if the record has no egress.

## Test

`FlowLimits.ABiflowsAnswersCountAtThePortThatItStatesForThem` and `AProbeThatNamesOnePortSeesTheAnswersThere` failed before the fix.
