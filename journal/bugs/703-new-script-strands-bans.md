# 703. Replacing the script strands the old script's bans

Status: fixed

## Found by

The outside check of actions, run by a model.

## How it showed

After a reload that changed the script's path, the old script was never told to unban, and the new one never heard of the ban in force.

## Cause

The record of what a script was told did not say which script.

## Fix

Records name their output by a digest of its path. The path stays in the actor's own file, so no message can name a program. The old script's unban
runs before the new one's ban, since both may act on the same thing. Files of JSON lines follow the same rule.

## Test

`AScriptThatIsReplacedLiftsItsBansBeforeTheNewOneMakesThem` in `tests/unit/act/deeds_test.cpp`. The finder's script now passes.

## Cost

`bans` is version 2. A script that is replaced in the same stop as the upgrade from 0.4.0 is taken for the old one.
