# 16408. A reader that moves into XDP counts some frames twice

Status: fixed

## Found by

A model that tested the inputs of 0.13.0 as a user.

## How it showed

An interface with `capture = "xdp"` moved between two replicas of a host four times, under 200,000 packets a second. The total had 709 packets too many.

## Cause

Without libxdp's dispatcher, the new reader begins at tc's hook, and opens a second capture once XDP is free. Both captures recorded until the first had its last pull. Captures of two replicas are divided by a stamp, but those of one were not.

## Fix

`Inputs::reopen` divides the old and the new capture by a stamp too, which it takes while neither is being read.

## Test

`StackedInputs.NoFrameCountsTwiceWhileAReaderMovesIntoXdp` failed in one of two runs before the fix, since a frame must fall into the overlap.
