# Rollups and reads at a distance

## The problem

A rollup at the whole load has thousands of pages. On a path that loses one datagram in a thousand nearly every rollup loses some, and a whole region loses the same ones.
Each replica then asked the sender, and waited up to 340 ms. Totals could not converge within a second (bugs 1172, 1173 and 1277).

The simulator showed three more faults on a map of five regions with 16 replicas. All came from fixed times.

- No witness ever counted as current, since its proof is a round trip to the next witness old, and the bound is 20 ms. So reads were not repeated, and went to whichever witness the replica's number gave.
- A proof that jumped by 150 ms passed for a pause, and the sender then gave up its rollup.
- Witnesses took over 40 ms apart, which is less than it takes them to hear of each other.

## What was built

| change | why this form |
| --- | --- |
| Reed-Solomon spares, in groups of up to 256 that take pages in turn | Seven spares in a group add 3%, and survive two whole lost trains of a rollup of 5,000 pages. A second copy of each page would double what a replica pays for rollups. |
| A page is rebuilt only when it is read. | The head is sent last, so it looks lost until it comes. Rebuilding at once would decode every rollup, and seven of eight are never folded. |
| Replicas state their round trip and loss in their polls. | A cluster with no regions can have a far replica too, and one with none pays nothing. |
| A region's replicas are neighbours, as those behind a leaf were. | The turns and the copying were there already. |
| A witness states its slack. | One number then corrects every wait and test that rests on the age of a proof. |
| The whole rollup comes from the sender's region, and not from the nearest witness. | Two far witnesses' vectors differ both ways for about 200 ms. A whole rollup cut in that time does not lead on to a rollup whose base has just moved. This was reasoned, and the other choice was not run. |
| A rollup that no switch carries goes straight to far replicas. | Word, request and answer take 750 ms at the greatest distance. |

## Figures

All are from the simulator, in which making a rollup takes no time. The first table is from before the switches knew regions, with 300,000 keys and four seeds. Its changes were not measured one by one.

| | before | after |
| --- | --- | --- |
| Oldest own totals, ms | 1,150 to 1,504 | 874 to 905 |
| Convergence, ms | 626 to 957 | 518 to 609 |
| Requests for pages between regions | 17 to 182 | 4 to 14 |
| Convergence after a core was lost, ms | 578 to 1,295 | 508 to 863 |
| Catching up after a cut, ms | 1,316 to 2,817 | 1,040 to 1,657 |

With the regions' switches, `tests/sim/map_sums_test.cpp` has 11 replicas and 60,000 keys on the map of `world`. Totals converged in 315 to 402 ms, with no request between regions.
A region caught up 0.6 to 1.9 s after a cut, and fetched less than one whole rollup's pages for its six replicas. Of 100 to 116 pages that a region lost together, 90 to 100 crossed again.

One run of `world` on real processes had 12 replicas and 200,000 keys, on four busy cores that it filled, in a build at `-O1`. Totals were exact and converged in 401 ms, but saving lagged by seconds, so its ages say nothing.
The whole load has not been measured. The pace that should keep own totals under 2 s there rests on arithmetic.

These changes were measured by themselves, or nearly.

| change | before | after |
| --- | --- | --- |
| Spares for a fixed loss of 0.5%, and far replicas served straight. Draws of 64 at 250 ms and 1% loss that miss the second, with no switch, far switches, and two witnesses down. | Some of each | 12, 7 and 0 |
| Spares that follow the stated loss, a cut 200 ms after late updates, and at least eight pages in a straight burst | 12 and 7 | 0 and 0 |

With no loss, a read's age was 22 ms over its two round trips at the median, and 42 ms at worst. 20 ms of that was a penalty that makes an answer stale while stamped updates wait, though these were stale already. It is no longer added to them.

## What failed, and wrong guesses

- I expected spares for 0.5% to do, since the maps lose 0.1%. The tests at 1% lose that on each of two hops, which by calculation fails one rollup in ten, and a trace showed such a failure.
- I expected the last rollup to be what is late. With no switch it was the one after: a far publisher's last updates were saved half a second after the rest, and waited 400 ms for their cut.
- At 0.1% loss, a tenth of reads were over 58 ms older than their two round trips, and the worst 158 ms, with that penalty still in. A witness's proof waits for any update that it has lost, which takes a round trip to fetch. See [bug 10601](bugs/10601-loss-ages-far-proofs.md).
- Spares for the share of lost echoes, in the rollups after the traffic has ended, did not cure [bug 142](bugs/142-slow-convergence-after-loss.md). They are kept, since those rollups have the links to themselves, but no gain was measured.
  While traffic goes on they would feed a full link, and break the rule that trouble does not multiply datagrams.

## Sealed pages were not built

Keeping pages encrypted until they are folded would spare seven eighths of the decryption, which I estimate at 15 to 20 of the 120 µs that rollups cost in a tick. The two copies through cold memory would stay, unless the fast thread received into the pool.
It would also let a replica adopt a rollup with a forged or spoilt page, and find that out seconds later, when only a whole rollup can mend it. So a train needs its own signature first.
The format allows that: the spares cover only each page's data, and are used only at folding. But a group must then be opened to rebuild one page, which at 0.1% loss is a fifth of a folded rollup's groups.
