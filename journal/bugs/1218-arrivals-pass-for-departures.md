# 1218. A small router that samples only arrivals loses half of a flood

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

A flood of 1.6 times the limit was counted at 0.45 to 0.49 and not banned, in 2 of 2 runs. The router had one way out, and a bundle with subinterfaces. The samples were synthetic.

## Cause

This was read in the code, and not traced. Since the fix of [1142](1142-both-ways-across-sub-agents.md), the one port that all of a member's samples name is taken for its bundle. Here that is the way out.

## Fix

None has been tried yet.

## Test

`open.1218` in `tests/open`, which is expected to fail.
