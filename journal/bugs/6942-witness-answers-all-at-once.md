# 6942. A witness answers all publishers at once when saving stops

Status: open

## Found by

The simulator, in seed 310001529, which has 300 replicas.

## How it showed

On 96cc3520, two witnesses filled their disks, and the third sent 6,469 datagrams a second against 4,912 in health. Of those, 1,306 were Summed frames. The simulator allows 1.25 times the healthy rate, as part of its check of P10.
Nothing was lost, and no answer was wrong.

## Cause

While saving has stopped, each publisher asks the witnesses what is saved, and an answer lists every stream. `Follower::on_summed` spaces the answers to each publisher so that all together average one frame a millisecond.
But all publishers begin to ask at about the same time, so the frames leave in waves. With 200 replicas, 600 frames left within 200 ms, and the next wave came 600 ms later.
The average also comes on top of a witness's digests, which do not stop.

## Fix

None was tried. One budget for all publishers would spread the waves. That changes what nodes send, and delays the totals that P3 promises within a second, so it was left out of this release.

Of 121,100 fresh seeds before 0.13.0, one looks like this. In 1450076763 on 956c1e51, a witness sent 5,921 datagrams a second during a stop of saving, against 4,558 in health.

## Test

`KnownIssues.AWitnessSpreadsItsAnswersWhenSavingStops` in `tests/sim/open_seeds_test.cpp` is expected to fail. With 100 replicas, 200 frames leave within 100 ms.
It shows the wave, and not the seed's breach itself: scripts with 100 and 200 replicas stayed within the bound on all datagrams.
