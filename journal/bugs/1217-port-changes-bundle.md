# 1217. A port that moves to another bundle counts twice

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

Traffic was then counted 1.75 times, and a host at 0.7 of its limit was banned, in 2 of 2 runs. The samples were synthetic.

## Cause

This was read in the code, and not traced. `is_departure` only ever narrows the bundles that a port may belong to, and nothing resets them.

## Fix

None has been tried yet.

## Test

`open.1217` in `tests/open`, which is expected to fail.
