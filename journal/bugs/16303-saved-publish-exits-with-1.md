# 16303. `variables publish` saved all, and exited with 1

Status: fixed

## Found by

A model that tested 0.13.0 as a program that embeds the library or calls it over HTTP.

## How it showed

With `--split`, 1,000 items and its output on a full disk, the command saved every item and gave status 1, which promises that nothing has changed. With one item it gave 0, and nobody was told that the list of outcomes was lost.

## Cause

It printed before it chose its status, and a failure to print was an exception like any other. Short output stayed in the buffer, whose failure at exit nobody saw.

## Fix

The command prints as all others now do, with functions that cannot throw. If the call succeeded and its output is lost, the status is 5. Any other failure after the answer gives 3.

## Test

`test_a_saved_publish_whose_output_is_lost_exits_with_5` in tests/cluster/test_thin_clients.py.
