# Failovers that passed only with their own seeds

Three tests of the simulator failed whenever some change moved the dice. Each had a cause in the system.

## Repairs that were fetched twice

`Storms.ALeafThatStallsStartsNone` failed with 7 of 18 fresh seeds. After a stall of 30 ms, the host's link carried up to 54 ms of extra traffic, where 45 are allowed.
In the two traces, the first answer itself filled the link's queue for over 10 ms, while the timeout was that of an empty link. So the first neighbour asked again, or the second took it for dead and asked too.

Live frames wait in the same queue, so the age of the newest stamp shows its length. Neighbours now add that to both waits, up to 60 ms. All 18 seeds then passed.

That failed `MidFlood.TheLeafThatTookOverDiesToo/17`, because it also held back the first neighbour's first request. With that exempt, the host was fresh again after 34 ms, where it took 45 and 43 are allowed. In 18 other seeds it took 33 to 40 ms.
In the trace, the replicas suspect the second dead leaf only after 17 ms, and not 7.5, probably because doubts still back off from the first failover. That is unchanged.

## A timeout that outlasted its cause

In seed 518, a leaf went mute 156 ms after a spell of delays had ended, and a replica that takes sums had no acknowledgment for over 100 ms. With one switch it has ten samples a second, so its timeout was still 51 ms.
It waited that long before it doubted the leaf, and would have waited as long again before its second Hello.

| change | outcome |
| --- | --- |
| A lone update is probed without asking a witness first. | A wrong guess, though it stayed for its own sake. |
| A timeout over 20 ms falls to a quarter once all samples of 100 ms were under an eighth of it. | The timeout fell to 9 ms with the answers to the doubt, but the second Hello kept its time. |
| A suspicion's next Hello follows a timeout that has more than halved. | With both, the seed passes. |

`tests/unit/sync/slow_spell_test.cpp` tests the last two.
