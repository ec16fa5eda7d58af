# 1193. `status` says that updates are still saved while none is

Status: open

## Found by

The outside check of the operator's tools, run by a model.

## How it showed

With one witness down and another starting, publishes got 503, and the first problem said that updates were still saved. A later line said the truth.

## Cause

This was read in the code, and not traced. `consequence` in `health.cpp` counts the witnesses that do not answer, and not those that are not ready.

## Fix

None has been tried yet.

## Test

`open.1193` in `tests/open`, which is expected to fail.
