# 206. After many restarts of replicas, a starting witness chokes its own link

Status: fixed

## Found by

The outside check of saving, run by a model.

## How it showed

After 1,500 restarts, a witness on a link of three times its stream was not ready after 45 s.

## Cause

It asked both others for a vector of 31 pages every 10 ms. Each page of a new answer threw away the answer in hand.

## Fix

The answer in hand is finished first. A vector of several pages is not asked for again while it may be on its way, and whole vectors take at most half of the time. Too many open answers now cost one of them, and not all.

## Test

`AWitnessOnANarrowLinkRecoversAfterHundredsOfRestartsOfAReplica` in `tests/sim/progress_test.cpp`, and `TheAnswerInHandIsFinishedThoughPagesOfAnotherCome`.

## Cost

Where vectors have several pages, a lost request is repeated after up to 250 ms, and not after 20.
