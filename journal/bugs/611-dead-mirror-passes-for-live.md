# 611. A dead mirror passed for live while its port chattered

Status: fixed

## Found by

The outside check of inputs, run by a model.

## How it showed

With only STP frames and routing hellos left, nothing was reported for over a minute.

## Cause

Any frame counted as a sign of life, and `input_unmatched` waited for 20 IP packets.

## Fix

Once an input has carried tracked traffic, it is reported as soon as that traffic is overdue, whatever else arrives.

## Test

`Interface.APortsOwnChatterDoesNotPassForItsMirror`. The script that first showed it passes.

## Cost

None was measured or is expected.

## Tried

A port whose chatter goes to a tracked address still teaches the input a slow pace. It is the same as a quiet link after a flood. Learning more slowly would have called such a link blind for many minutes after each flood, so I left that.
