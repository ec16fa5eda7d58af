# 1215. A steady flood drops out of the evidence if its batches take some milliseconds to send

Status: open

## Found by

The outside check of inputs and bans, run by a model.

## How it showed

With a batch each second, an unban was undone in 5 of 6 runs. With a short linger, the alert and the ban also ended and began again, 3 to 6 times a minute.

## Cause

This was read in the code, and not traced. `Reach::place` takes such a batch for a stream that was held up, and leaves most of it undated. Undated samples then pass for an absence of traffic.

## Fix

None has been tried yet.

## Test

`open.1215` in `tests/open`, which is expected to fail. It rests on chance, and did not show the bug in its first run.
