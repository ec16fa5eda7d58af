# 12903. Status warns of an XDP program that is gone

Status: fixed

## Found by

[An outside check](../runs/outside-check-policing.md), run by a model.

## How it showed

After the operator's program was unloaded, `status` went on saying that its drops were not counted, and `capture = "xdp"` stayed at tc's hook.

## Cause

The reason was noted once, when the interface was opened.

## Fix

The warning lasts only while the program is there, and a replica that was asked for XDP returns to it.

## Test

`StopsWarningOfAnXdpProgramThatIsGoneAndTakesItsPlaceIfAsked` in `tests/unit/ingest/kernel_test.cpp`. The finder's script then passed.
