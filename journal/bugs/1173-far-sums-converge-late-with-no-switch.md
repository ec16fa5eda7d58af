# 1173. With every switch down, a distant replica that takes sums needs over 1 s to converge

Status: fixed

## Found by

The outside check of the core, run by a model.

## How it showed

Two replicas were 70 ms from the core, one way, with 1% loss. Publishing stopped and the switch was killed. Their own totals were
exact after 1.23 to 1.64 s, against 0.43 to 0.81 s with the switch alive. P3 allows 1 s. Nothing was wrong afterwards.

## Cause

Read, not traced. The waits add up: up to 400 ms until the cut, 150 ms until the sender gives up the multicast, up to 250 ms until
a poll announces the rollup, 550 ms since the last multicast before it is fetched, and then several round trips for its pages.

## Fix

A replica polls every 40 ms while a rollup is overdue, fetches at once one that its sender could not multicast, and asks for the pages together with the head.
In the simulator the worst of eight seeds went from 1,075 ms to 859 ms. The finder's script takes 0.87 to 1.38 s, and still fails. The waits for the cut and for the switch remain.

On 0.8.0, 2 seeds of 16 took over a second at 70 ms, and the slowest 1,220 ms. In three traces the replica learned of the last rollup after about 480 ms, spread its requests over 270 ms, and lost one or two round trips more to lost pages.
It now asks three times as fast, up to 2,000 pages a second, unless a round trip has lost eight pages within the last 10 s. Then 32 seeds took at most 850 ms, and the median went from 840 to 710 ms.

At 250 ms no pull can keep the bound. Word of the rollup, the request and the pages take 750 ms, and one lost page takes 500 more. The witness would have to send the pages unasked, with spare ones, which was not built.

It [now does](../far-rollups.md), for replicas over 150 ms away, while that takes at most 32,768 datagrams for a rollup. A larger fleet with no switch at all still fetches, at the pace of its links.

## Test

`FarConvergence.TakesUnderASecondWithEverySwitchDown` in `tests/sim/far_sums_test.cpp`. One of its eight seeds took over a second without the fix. A test at 250 ms was expected to fail.

`GreatestDistance.SumsConvergeWithinASecondWithEverySwitchDown` is that test, and passed in 64 draws of 64.

## Cost

More polls for up to a second after a rollup has failed to come.
