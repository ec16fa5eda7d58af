# An outside check of 0.9.0

A model that wrote none of the product made this check. It found one wrong answer, [a sum that passed for an added prefix](../bugs/3036-sum-taken-for-a-grown-key.md), and no loss.
**That bug's fix, thin clients and all other changes after 87faea85 came too late for the runs below.**

## To repeat it

Run this as root, on 32 idle cores, with the programs of earlier releases as arguments:

```sh
cmake --build build/release --target tallycast tallycast_shared
tests/history/before_release.sh OLD_PROGRAM...
```

Its parts suggest about five minutes. It has not yet run whole, and its run of 100 replicas that take updates has not run at all. A wave that is never flagged adds a minute for each fault.

## What is promised, and what checks it

| promise | check |
| --- | --- |
| The brief's five, as P1 to P7, and P8 to P11 | `run.py`, `operations.py` and `library.py`, as before |
| A host or a kind is flagged and banned at three times its limit, and never at 0.9, nor if it is allowed. | `features.py` |
| sFlow, IPFIX, NetFlow 9 and NetFlow 5 count once, though each report goes to two replicas. | `features.py` |
| A victim or a carpet gets its group's response, and nothing outside `bannable` gets any. | `features.py`, by the list of bans and with no router |
| Refused rules never flag, no running node goes back a revision, all get the last, and `join` gives its texts. | `features.py` |
| Behind a seal either witness restarts with any disk, and one at a new address replaces the third. | `site_replaced` in `features.py`, and `site_lost` in `run.py` |
| Added prefixes keep their own counts as the keys grow. | `features.py` |
| C programs get true flags and ages, and one outcome for each submit. | `flags.py` |
| Earlier releases upgrade whole. | `upgrade.py` |
| Tokens, TLS and the history of attacks | Tried by hand, from the manual |

`test_feature_checks.py` has 29 falsified records, and each must give its own finding and no other. Only that test is added to `ctest`, since the new runs have been repeated too seldom to rule out a flake.

## Runs

Others kept the machine's load between 50 and 500, except in the passing run of 100 replicas.

| run | program | faults | result |
| --- | --- | --- | --- |
| `features.py`, sums and two shards | 0.8.0 | All 17 | Passed, with 204 flags and 204 bans. |
| `features.py`, updates | 0.8.0 in the new layout | 9 | Passed. |
| `flags.py`, with sums, and with updates and two shards | The same | 14, 5 | Passed, with 499 flags and 10,917 saved submits. |
| `run.py`, 100 replicas, sums and two shards | b8de0876 | 4 | Passed, with 10,225 saved publishes. All 300 due flags came within 23.3 ms. The replicas still reported `long_intervals` 20 s after the last fault, which was excused as a wait for cores. |
| `flags.py`, sums | 87faea85 | 5 | Passed. |
| `features.py`, with growth | 87faea85 | 6 | **Failed.** Its short totals were each one report behind, and were read with no wait once the missed flags had used up the time. Totals are now judged only if nothing else is missing. |

Four earlier runs of 100 replicas did not finish on 16 shared cores. Three had the checker's default of six registers a shard. With under 64, every replica gets every digest: an idle switch sent 160,000 a second in place of 7,300.
So the default runs never use the digests' blocks, and the large runs now have 1,024 registers.

In `features.py`, some bans lasted up to about 6 s after their traffic, where `confirm_ms` and `linger_ms` add up to 2 s. Two of the three that were traced spanned restarts of the actors. The third, of under 5 s, is not explained.

## Upgrades and users' files

Clusters of 0.2.0, 0.3.0, 0.4.0, 0.6.1, 0.7.0 and 0.8.0 upgraded whole to 87faea85, 17 in all. They had added and retired prefixes and, from 0.3.0 on, bans, a lifted ban and a form with two shards. Each was then restored and renumbered.
The changelog had a cluster of 0.3.0 renumbered before its first start, which is refused. That step is corrected.

172 variants of the prefix list, the rules, the cluster file, the key, the token and a publish were tried on 0.8.0. None was misread, and each refused file got a message with the cause.

Roles and revocation held, also for a replica that was away and after a restore. Two edges were missing from the manual. A node with an empty folder accepts a revoked token from its host's file until another node answers.
And a host whose own file names a `token_file` cannot start without it. In a build from before its merge, the history had the right rates and packets after all nodes were killed.

## The finders' scripts

Of 244 scripts, 233 passed in the end, most on 0.8.0 and the rest on its new layout. 176 of the first 216 passed as they were. A copy was then changed to follow the changelog: it founds clusters, states times and uptimes,
uses `restore`, gives an unban a time, accepts exit status 4, and finds the rollups at the witnesses. Scripts 253, 608 and 804 have [their earlier changes](repro-0.6.0.md).

| scripts | result | cause |
| --- | --- | --- |
| 108, 110, 111, 761, 906, 907, 3030 | They failed once, and passed on a calmer machine. | Load. In 906 a ban lapsed for 5 s of its flood, while `status` said that the actor was behind. |
| 117 | The same | At a load of 500, nothing named a replica's stale answers. That is not traced. |
| 109, with 20 million prefixes | It shows. | [It is open](../bugs/109-slow-snapshot.md) on shared cores. |
| 3004 | It shows by its text alone. | Each host gets one rule, but that for SYN now names port 443 too, which is narrower. |
| 96, and 109 with a narrow link | Not judged | They need an idle core, and a faster stream. |
| 71, 94, 3001 twice, 3002, 3020 | Not judged | They have replacements, listed for [0.6.0](repro-0.6.0.md) and [0.7.0](repro-0.7.0.md). |
| 812 | Not judged | There is no file of prefix changes now. |

## Changed tests, read again

No mutant was built for this reading.

| test | verdict |
| --- | --- |
| `AQueueShrinksTheWindowsUntilItStopsDropping` | As strict. The held counts are demanded at 23,000 in place of 40,000. |
| `WindowsShrinkWhenNoWitnessKeepsUp` | As strict, with three takers on the same rate. |
| `DigestsThatAreLostAtRandomCauseNoResend` | As strict. The fetched stamps have a test of their own. |
| `TheNextWitnessSpeaksWithinTwoTicksOfAnyFailureOfTheFirst` | As strict as when it was written: 31 ms, and no resend. |
| `NothingThatComesBehindAHoleIsThrownAway`, `LossAloneHoldsNothingBackAtALargeIngress` | Stricter. |
| `NoneWaitsForAnIdlePublisher` | A little looser. It leaves out the wait for the block's other updates, with which it would fail at 0.14 ms. It still catches a wait for an idle publisher. |
| `ASpraysBacklogGivesWayWhileTicksWaitForACore` | Looser than its author's first guess, but no stricter form was ever committed. Its 330 lies between 210 with the rule and 525 without. It does not pin the quarter. |
| The lost-site trial's 120 ms between rounds | No bound is eased, but it no longer loses a site while the last fenced witness believes itself ready. That is a second fault before a recovery, for which no progress is promised. `race_seals` still reaches it, and judges its safety. |
| The fence after 10 s, where the plan had a minute | As safe, since no rule of the seal rests on time. The test is stricter on sealing, and **looser on a cut witness,** which can replace a survivor only after a cut of under 10 s. |
| The tests that growth changed | Their removed lines demanded refusals that are gone, or the old key of a sum. Those of sums missed bug 3036. |
