# 4025. A fleet on small links does not recover

Status: partly fixed

## Found by

A review of the records and checks of release 0.9.0, by a model.

## How it showed

A large fleet on links that are too small collapses, and does not recover in 20 s (fleet-storms.md). It was not tried again on the new design.

The simulator then showed it with 40 and 100 replicas that take sums. Each host's link carried half its usual load for 3 s, and 1.5 times that load afterwards. Nearly all answers were still stale 10 s later, and nearly all own totals were old.

## Cause

Rollups leave in trains at 75 Mbit/s, whatever the links carry, and whole ones within 200 ms. Pages that a shared link drops are lost to many replicas at once, and each fetches them at a least rate.
A witness then tried to send 26 MB of pages a second on a link of 8.6. That lost its next multicast, which all had to fetch in turn, and its replies and digests too.

## Fix

A witness counts the echoes of its pages. When over half are lost while it serves more pages than it multicasts, it limits what it serves, and sends rollups evenly, for 30 s. Whole rollups get half the limit's pace.
The limit falls with further loss, grows by a quarter for each rollup otherwise, and is never below the rate of the rollups themselves.

With 40 replicas behind eight leaves, all own totals were then current within 4 s of the squeeze.

It is not shown for the first report's 1,000 replicas on separate machines. Without leaves, an earlier form of the fix left 17 of 40 replicas behind after 10 s, against all 40 before, because each one's least rate overfills its own link.

A region's replicas now [take turns to fetch](../far-rollups.md) as those behind a leaf do, so on a map the witness serves each lost page about once for a region. One region with no leaves is as it was.

## Test

`SmallLinks.AFleetRecoversOnLinksOfOneAndAHalfTimesItsLoad` in `tests/sim/small_links_test.cpp`. The case without leaves has no test, since a trial of one ran for over 100 s.
Smaller trials without leaves do not show it: 6 replicas recovered in 4 s and 10 in 8 s, and each trial took about 20 s on a busy machine.

## Cost

For 30 s after such loss, own totals are up to 400 ms older, and a whole rollup may take seconds longer.

## Tried

The limit alone freed the witness's link, but the trains still overflowed the others, and own totals stayed old.
A limit from an eighth of the echoes on took 15% random loss for a full link, and failed all six `LossyRollups`.
