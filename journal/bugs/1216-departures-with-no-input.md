# 1216. Departures that give no input port count twice

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

A router that sampled both ways was counted 1.9 to 2 times, and a host at 0.7 of its limit was banned, in 2 of 2 runs. The samples were synthetic.

## Cause

This was read in the code, and not traced. `was_sampled_on_arrival` passes over a sample whose input is 0, though its source shows that it is a departure.

## Fix

None has been tried yet.

## Test

`open.1216` in `tests/open`, which is expected to fail.
