# 1071. One refused publish makes steady traffic a flood

Status: fixed

## Found by

An outside check of 0.5.0, run by a model.

## How it showed

A steady 0.6 times the limit was flagged at up to 1.86 times it, when another client's calls were refused. No release had this bug.

## Cause

The first fix for 510 dated every call of the next 100 ms from the first refusal, so new counts piled up there.

## Fix

The first call is still stretched. Later ones are stretched only for a sixteenth of the time that the refusals lasted, so they add at most a sixteenth to a steady rate.

## Test

`tests/unit/runtime/call_dating_test.cpp`. The finder's script passed twice. In five runs on an overloaded host it raised alerts, as did all four of its controls.

## Cost

After refusals of under 1.6 s, a backlog of many calls has less than 100 ms to come in. See 510.
