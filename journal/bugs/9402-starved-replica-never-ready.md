# 9402. A replica that starts under an overloaded input and starved cores is not ready

Status: open

## Found by

One run of `history.faults` under the thread sanitizer, while a benchmark filled the machine at a higher priority.

## How it showed

A restarted replica could not keep up with its sFlow. After 60 s it was still not ready, and held its router's counts back, although it heard the witnesses. It reported that it was blind. No answer was wrong.

## Cause

Read in the code, and not traced. The thread that reads the inputs holds one lock for each pull, and under overload leaves it free for only a few milliseconds. The threads that confirm the prefixes and the router's owner need that lock, and one that gets no core within the gap waits for the next.

## Fix

None yet. The lock should be fair. CI no longer runs that benchmark beside recorded runs, which hides the trigger and does not end the bug.

## Test

The project has none.
