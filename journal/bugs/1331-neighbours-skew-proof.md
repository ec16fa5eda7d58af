# 1331. An address's proof depended on its neighbours in the prefix (also 1332)

Status: fixed

## Found by

The outside check of the fixes to bans and sFlow, run by a model. It came with the fix of [1216](1216-departures-with-no-input.md), and was never released.

## How it showed

A router sampled both ways, and its line cards sent batches at different phases. Of two hosts in one /24, each at 0.8 times the limit, one was banned in 4 runs of 4.
At another router, a flood of five times the limit was never banned while another member of its bundle saw a larger flood in the same /24.

## Cause

The sides of a router were balanced for a whole prefix, and the samples of whichever side led were evidence. The actors read that evidence by address.

## Fix

Each address now has a balance of its own. Its first 40 samples must pass the prefix's balance too, or a flood that is spread thinly would count on both sides.
When the table is full, short and idle streams go first, so that a spray cannot make a busy address count a batch twice.

## Test

`Sampling.AnAddressProvesItsTrafficOnceWhateverTheOrderOfItsNeighboursBatches` and `Sampling.ALargerFloodAtAnotherMemberOfABundleHidesNoAddress`. Both fail without the fix. The finder's scripts pass. The full table has no test.

## Cost

A router that samples more than arrivals costs two more lookups for each sample, and up to 800,000 more records. Neither was measured.
