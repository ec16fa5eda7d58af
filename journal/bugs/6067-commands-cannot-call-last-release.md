# 6067. The new `backup`, `apply` and `prefixes` cannot call any node of 0.9.0

Status: fixed

## Found by

The outside check of recovery, run by a model.

## How it showed

Its kind is "promise". The promise: releases with the same wire format work together, so nodes are upgraded one at a time (docs/deploy.md). Both have format 7.

The nodes run release 0.9.0, and are well. Run the new `backup`, `prefixes add` and `apply`.

They should work, or name the release as the cause. All fail. `backup` tells the operator to mend or stop a sound replica, and the others say that no replica runs. It showed in 3 of 3 runs. In the control the nodes run the new release. That passes.

The fix of bug 4803 caused it. In the other direction, the fix of bug 4211 makes `prefixes add` of 0.9.0 fail at a new replica, with "the prefixes have been changed meanwhile".

## Cause

A signed call learns the node's run from a first answer of 401. `answer_of` in src/detector/http/http_client.cpp drops the body of any error without the header `Tallycast-Answer`, even one that is signed, and 0.9.0 sends no such header. New nodes call their peers with the same client.

## Test

`tests/open/cases/recovery/commands_cannot_call_last_release.py`, with `TALLYCAST_0_9` naming the program of release 0.9.0.

## Fix

An error without the header keeps its body, and is only marked as proving no refusal. The script passed while the wire format was still 7.

## Test

`HttpClient.AnErrorOfAnEarlierReleaseKeepsItsFields`.

## Cost

None.
