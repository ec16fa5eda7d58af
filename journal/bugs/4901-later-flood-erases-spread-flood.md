# 4901. A later flood on a neighbour erases an attack from the history

Status: fixed

## Found by

The outside check of past attacks and the page, run by a model on release 0.9.0, with the script `records/later_flood_erases_spread_flood.py`.
Its kind is "loss", and it needs plain use.

## How it showed

Spread twice the limit over half a /24 for 4 s. The history lists it. A second later, send 50 times the limit to one other address of that /24 for 15 s.

There should be two records. The first is gone, and the list says that it is fresh. The host's record takes its start, and lasts 20 s in place of 15 s. It showed in 3 of 4 runs.

## Cause

`Inquiry::examine` in src/detector/proof/inquiry.cpp decides `other_flood_` anew at each look, from a trace that is thinned by weight. The large flood leaves too few of the first one's samples for `is_sure_flood`. `AttackTracker::record` then marks the entry `explained`, which hides it. This was read in the code.

## Fix

An inquiry keeps the packets of its latest sure flood on addresses with no record, apart from the trace that the large flood thins. An address leaves them only when it gets a record of its own.
Simply never withdrawing the record would be wrong, since each victim looks like such a flood until it is proved. The record still has its whole alert's times, which is bug 4920.

## Test

`Inquiry.ASpreadFloodStaysOnRecordBesideALaterOneThatIsFarLarger` fails without the fix.

## Cost

An alert with such a flood keeps one more list of packets, of the same bounded size as its trace.
