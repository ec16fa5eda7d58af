# Tests that changed with the fixes for hosts and paths

| test | change | reason |
| --- | --- | --- |
| `KnownIssues.NoLengthOfBatchRaisesAFalseFlagUnderTheShortestWindow` | It is now `ShortestWindow.NoLengthOfBatchRaisesAFalseFlag`, which allows no flag, at 10 ms. | Shorter windows are refused. |
| `Rules.AGroupHasAWindowOfItsOwn`, `MissedFloods.TheShortestWindowKeepsEvidenceAsLongAsABinDoes`, `Library.WhatAHookFetchesIsSpreadOverItsTick` | Their windows of 2, 1 and 5 ms are now 10 ms. | The same. |
| `AnySetting.*`, `ShortestWindow.ShortBatchesRaiseNoFalseFlag` | Their seeds draw windows from 10 ms. | The same. |
| `Hostile.EveryWindowFlagsAFloodAndNoCrowd`, `Intervals.NothingIsFlaggedUnlessSomeWindowTrulyPassedTheLimit`, `Seeded.AlertsAgreeWithTheReference` | Their windows under 10 ms are now of 10 to 15 ms. | The same. |
| `Signals.ARelayCopiesThemOnlyFromTheirMakerAndToWhoeverAskedLately` | A first Hello gets two datagrams. | One is a probe. |
| `PrefixMaps.AfterALargeChangeASmallOneFetchesOnlyTheHead` | It leaves `prefix-versions` out when it compares the register with the log. | That cell is new, and no part of the log. |
| `KnownIssuesOfPrefixMaps.AShardsCountsAreLetGoOnlyOnceAllAddedPrefixesAreKnown` | It passes, in `PrefixMaps`, with a prefix that lies inside the first shard's. | The bug is fixed. |
| `PrefixMaps.AChangeThatStopsHalfWaySaysSoAndCanBeRepeated` | The second shard fails after the first has changed, and not just before. | A change now needs that shard before its first write, so it stopped with nothing changed. |
| `Trunks.NeedTheRoutesOfBothEndsAndNeverGoToAReplica` | It demands the same sizes, after probes have been answered. | `trunk_size` is gone. |
| `tests/open/cases/connectors/long_ipv6_headers_evade_limit.py` | Replaced by a test in `test_paths.py`, which demands the alert where the script took a report. | The bug is fixed. |

## Checked by another model

The changes to the tests of windows, relays and prefix maps were read against the diff, and are as strict. The test of batches is stricter. That of trunks was not read.
