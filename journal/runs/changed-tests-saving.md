# Tests that changed with copied folders and whole publishes

| test | change | reason |
| --- | --- | --- |
| tests/open/cases/operator/all_folders_go_back.py | Removed. | `test_totals_do_not_go_back_though_every_folder_does` does the same, and must pass. |
| `KnownIssues.ALargePublishWhosePublisherDiesIsSavedWholeOrNotAtAll` | Removed. | `ACallWhosePublisherDiesBeforeItsEndIsInNoTotal` does the same with and without sums, and must pass. |
| `Waiters.ACallIsRefusedOnlyIfNoPartOfItWasSent` | Removed. | A call has one shard now. The sum of the parts' outcomes is judged in `AProgramInCGetsTheOutcomeOfEachEntry` and `test_a_publish_that_spans_shards_is_split_only_on_request`. |
| `Shards.OneThatIsDownDelaysNoOtherAndAPublishThatNeedsItIsRefusedWhole` | It demands an error for a call that spans shards, and that only the part of the shard that is down is refused. | That is the new rule. |
| Every test that puts back a copy of a witness's folder to make an old disk: `replace_folder` in tests/unit/library and tests/history, test_lost_register.py, test_hosted_rebuilds.py, test_seeded_changes_slow.py, test_folders.py, and the benchmark's `disk = "old"` | The copy gets a record that fits, as a snapshot of the disk would have. | Otherwise it would count as lost, and the marks would go untested. They demand the same. |
| Two tests in test_reshard.py, `AWitnessThatCrashedWhileALossWasAcceptedGoesOn`, `EveryDiskVersionOpensWithItsTotals`, `test_witnesses_are_carried_back_to_their_first_hosts` | They adopt the folders that they copy. | A copy is only their way to set the scene. |
| Tests that publish a count of 2^63 or more | They add it as three entries, or use 2^63 − 1 where only the width matters. | Such a count is refused. Totals of 64 bits and their wrapping are still demanded. |
| `Node.publish` in tests/cluster/harness.py, site_record.py, operators.py and upgrade.py, and the simulator's calls | A call that spans shards is split. | It is an error otherwise. |
| tests/history/clients.py | With several shards, a call has only the shared keys of its ledger's shard. | So that each call is still one publish, with one outcome. |
| The history checker's "a twin lacks the last call" and "a part of the next call" | They were allowed, and are now breaches. Two other doctored records no longer have a part of a call, so that each still gives one finding. | Stricter. |
| The simulator's bound on early updates | It rises by the largest call of several updates that each life has made. With no such calls it is as before. | A node holds the call that is next in turn beyond its room. |
| `Leaves.AHostThatLostWhatNobodyKeepsIsSoonFreshFromSnapshots` | **Weaker in time.** It demands 500 ms on six seeds, and demanded 100 ms on one. The 100 ms stay as an expected failure. | It passed by luck, and the new version byte changed that luck. The fault is [9302](../bugs/9302-host-waits-for-snapshots.md), and is not fixed. |
| The mutant `partial_passes_unsaved` | Its text to replace is longer. | The shorter text now occurs twice. |

## Checked by another model

The changes to the history checker, the simulator and the tests of old folders were read against the diff. They are as strict as the list says: a copy that passes for a snapshot still tests the marks, and the checker demands more than before.
The bound on early updates is looser only by what the design holds. The tests of counts of 2^63 were not read.

The test of a host that lost an update had been weakened without need. Its cause is [fixed](../bugs/9302-host-waits-for-snapshots.md), and it demands 100 ms again, on six seeds.
That it had passed by luck was not run on the earlier code, whose build here crashed. But both faulty rules are there unchanged.
