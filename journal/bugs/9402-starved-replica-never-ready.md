# 9402. A replica that starts under an overloaded input and starved cores is not ready

Status: fixed

## Found by

One run of `history.faults` under the thread sanitizer, while a benchmark filled the machine at a higher priority.

## How it showed

A restarted replica could not keep up with its sFlow. After 60 s it was still not ready, and held its router's counts back, although it heard the witnesses. It reported that it was blind. No answer was wrong.

## Cause

Read in the code, and not traced. The thread that reads the inputs holds one lock for each pull, and under overload leaves it free for only a few milliseconds. The threads that confirm the prefixes and the router's owner need that lock, and one that gets no core within the gap waits for the next.

## Fix

The lock is a `FairMutex`, which threads get in the order in which they asked. So another thread waits for one pull at most, and the reader no longer leaves a gap. It can now be held up by a waiter that has no core, as it always could by a holder that has none.

## Test

`FairMutex.AllWhoWaitGetItInTurnBeforeItsHolderDoesAgain` fails with a `std::mutex`. The starved replica itself was not reproduced.
