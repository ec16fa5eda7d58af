# Failing seeds on the way to 0.5.0

A seed replays only on its own commit. Any change to what is sent draws other faults, so a seed that passes later proves little. The scripts are the proof.

| commit | seeds, from | run | failed |
| --- | --- | --- | --- |
| 513bb1f | 60,000,000 | 12,000 | 3 |
| b11af57 | 1 | 4,800 | 2 |
| b7cecbd | 61,000,000 | 24,500 | 9 |
| 127f309 | 62,000,000 | 20,000 | 9 |

## Fixed

Each has a script that fails without its cure.

| seed and commit | failure | cause | cure |
| --- | --- | --- | --- |
| 60001918 and 60005549, 513bb1f | P8, about 160 ms after all switches returned. | A node that had just started was the first to greet a restarted switch, and the two began an era. It outranked the old one by chance, and spread by one beat for each hop. Meanwhile meters dropped the other era's signals. | A switch whose era changes answers every recent Hello again. |
| 60003352, 513bb1f | A throttled witness sent 1.59 times its healthy datagrams. | Repairs come at any time, and each sync that held one brought a receipt. | A block that has waited for a repair for over a tick gets one receipt a tick. The seed gives 1.13 to 1.19 on that commit with this alone. The script goes from 2.43 to 1.00. |
| 61013045, b7cecbd | P4: a fresh answer did not name a silent publisher. | Manifests were held up past their switch's restart. The reader lagged, so they were news, and news counted as a sign of life. | A manifest that cannot be dated is no sign of life. A partial reader that cannot read a switch's clock may now call a live publisher silent. |

## Wrong guesses, and other options

- The first suspects for P8 were the bins that a step of the clock shuts, and the few copies of a rise. Printing each signal's era beside its meter's showed that neither had a part.
- The witness seemed to send too many repair requests, at 7,021 a second. Nearly all were answered, and so do not count.
- Holding a receipt for the usual 3 ms while a block is under repair gave 1.37, which is not enough.
- A restarted switch could wait a beat before it begins an era. That delays every first start, and does nothing for a partition. Nodes could greet on seeing a frame of another era, but some get only a list every 50 ms. Both were weighed on paper.
- Counting a manifest only if it is past all that the reader knows of would have cured 61013045. It would still fool a reader that had heard nothing at all.
- A switch at first repeated its answers on learning its first era too. Those nodes greet again within 10 ms anyway.

## Open

| seed and commit | failure | what is known |
| --- | --- | --- |
| 4108, b11af57 | P8, 189 ms after both switches returned. | The cluster was 0.4 s old, and its clocks stated errors of about 3 ms, so their traffic counted for less. No switch takes over until 250 ms after the keeper was last heard. |
| 3892, b11af57 | P8, 168 ms after the faults ended. | Two replicas stated errors of 17 and 19 ms until about 195 ms after the faults. |
| 61002797, b7cecbd | P8, 187 ms after 25 ms of jitter ended. | The jitter had lasted since the start, and a replica was 7.6 ms wrong. The right time took a beat to reach its switches and another to reach it. It then stated its step as error for 100 ms. |
| 61006570, 61013969 and 61023055, b7cecbd | P8, 158 to 296 ms after long delays ended. | Not traced. They look like 61002797. |
| 61000763, b7cecbd | A reader stayed stale for 100 ms. | Its aggregator lost a link, and took 85 ms to greet that switch. Reads did not move until the next poll of the other two, which had most likely been stale at the last. Polling those again after 100 ms, whenever one turns stale, cured the seed and a script. It was dropped, because with it `ReadsAreSeldomRepeatedWhileEveryAggregatorWaitsForItsProofs` gave 1.51 and 1.53 against a bound of 1.5. |
| 61017265, b7cecbd | A replica that takes sums stayed stale, 0.9 s after an overload. | Not traced. It has one aggregator, and also fails on b11af57 and with all the cures above. |
| 61012302 and 61019041, b7cecbd | At 15% loss a replica sent 1.34 and 1.28 times its healthy datagrams. | Not traced. Queries are the largest kind. Both fail with all the cures above, and the first on b11af57 too. |
| 62003967, 62005239, 62008490, 62010035 and 62018672, 127f309 | P8: a flood was not flagged after 50 ms. | Not traced. They came after the last cure for the clocks, so that has not made the kind rarer. |
| 62007604, 62012886 and 62013691, 127f309 | A replica or witness sent 1.3 to 1.7 times its healthy datagrams, under loss or a throttle. | Not traced. |
| 62011934, 127f309 | A witness was not ready after 1 s. | Not traced. |
| 2148 and 2195 of the `distance` trial, commit not recorded | A far replica that takes sums fails the trial. | Not traced. See [far-and-narrow](../far-and-narrow.md). |
| 46, 988, 51000960 and 51001979, commits not recorded | P8, the first two soon after a recovery. | Not replayed, so two eras are only a guess. See [cell-meter](../cell-meter.md) and [late-acknowledgments](../late-acknowledgments.md). |

One cure for 61002797 came last, and is in the release: a node that steps to a sure time greets again after 10 ms. In 800 scripted rounds, the time until all clocks agreed
fell from about 160 to 95 ms at the median, and from 210 to 124 ms at the 90th percentile. The worst was still 204 ms. With it, 3892 and the four P8 seeds of b7cecbd passed, perhaps only because they drew other faults.

The other seeds of this release are beside their cures, in [cell-meter](../cell-meter.md), [clocks-that-disagree](../clocks-that-disagree.md), [dated-tick](../dated-tick.md),
[far-and-narrow](../far-and-narrow.md), [late-acknowledgments](../late-acknowledgments.md) and [missing-publishers](../missing-publishers.md). Those of 0.4.0 are in
[fresh-seeds](fresh-seeds.md) and [stricter-simulator](../stricter-simulator.md).

`Receipts.NoneWaitsForAnIdlePublisher` bounds a mean of eight seeds at 7.3 ms. Four sets of eight gave 6.97 to 7.31 ms before any of these changes, so a change that only shifts the draws can fail it.
In 0.7.0, 40 seeds gave 6.4 to 8.7 ms, and 39 gave 6.3 to 8.4 ms in a build that never holds a receipt. So the spread does not come from holding. The test now bounds the time from a sync's end to its receipt at 0.1 ms.
That is 0.037 to 0.049 ms over 24 seeds, and at least 0.96 ms over 19 if receipts do wait for idle publishers.
