# 16304. Submitting threads passed the window by gigabytes

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

48 threads called `tallycast_submit` with 1,000 entries each. Up to 40 million entries were taken before any call was refused, and the program grew by 2 to 3 GiB.

## Cause

A call was admitted by what the publisher had said at its last turn. Nothing counted the calls that had come since, and the more there were, the later the next turn ended.

## Fix

Each shard counts the entries that it has taken and that are in no update yet, and refuses calls from 524,288 on. A call counts as 16 more, for its own memory.

## Test

`ThoseThatWaitForATickHaveABound` in tests/unit/library/whole_publishes_test.cpp.
