# The finders' scripts for bugs 3001 to 3035, and the upgrade to 0.7.0

The 31 scripts that first showed bugs 3001 to 3030 were run on c989e9f0, four at a time, by a model that wrote none of the fixes. Other work kept the load of the 32 cores between 80 and 280.
A copy of their rig was changed only to found each cluster. 27 passed, none showed its bug, and 4 could not be judged, because they follow steps that the design has removed.

| bug | result | replacement or test |
| --- | --- | --- |
| 3001, both scripts, and 3002 | Not judged: they wait for `status` to promise a refill. | `test_hundreds_of_streams_come_back_from_an_aggregator_though_a_witness_stalls` |
| 3003 | Passes. No round proved more than the limit. | |
| 3004 | Passes, with four narrow rules and no blackhole. | |
| 3005 | Passes, with no false flag and no missed flood in 10 of each. | |
| 3006, 3010 | Pass. The flood is not flagged, and `status` gives `input_drops` or `input_offload`. | |
| 3007 to 3009, 3011 to 3019 | Pass. | |
| 3020 | Not judged: the guide has no `back_up`. | `test_a_backup_needs_no_ingress_and_a_restore_brings_back_totals_prefixes_and_nothing_later` and `test_a_reload_names_a_dead_ingress_and_does_not_wait_for_it` |
| 3021 to 3030 | Pass. | |
| 3031 | No script | `test_only_the_witnesses_confirm_an_order` |
| 3032 | No script | `ClusterPast.WitnessesOfAClusterThatNobodyHasFoundedWriteNothing` and `ClusterPast.EmptyFoldersOfAFoundedClusterWaitUntilAnyWitnessAcceptsTheLoss` |
| 3033 | No script | `test_each_ingress_has_its_share_of_the_whole_flood` |
| 3034 | No script | `test_suspended_bans_a_doubtful_list_and_a_refused_order_are_called_so` |
| 3035 | No script | `test_each_of_many_bans_can_be_found_and_lifted_and_its_exemption_ended` |

A pass could have been empty in two ways. The default hold of a second makes sFlow slow to flag, so the 11 scripts that send it were also run with `exporter_hold_ms = 0`, and passed.
The load could have kept 3003 and 3005 from their triggers, so they were run on 0.6.1 at the same time, and both showed there.

## Are the replacements as strict?

The test for 3020's backup is stricter, since a witness is down too. The script's other half, a reload with a dead ingress, had no test, and now has one.

The test for 3001 and 3002 demands the same of the totals, and that `accept-loss` is refused. Its load is lighter, with 192 short lives and no delay or narrow link.
So the three scripts were also run with their own loads, and with `backup` and `restore` in place of the refill. Each time `accept-loss` was refused.

| load | result |
| --- | --- |
| 384 lives, and replicas 8 ms from the witnesses | The total is exact and fresh. |
| 100 replicas that die with the witnesses | The same. The witnesses wait after the restore until the replicas run, and `status` says so. |
| 600,000 keys, 4 Mbit/s to each witness on UDP and on TCP, and one witness paused for 2.5 s during the restore | All 1,000 totals that were read are exact and fresh. |

With those changes, all 31 scripts passed on 3699009d, with the next change to the reading of prefixes (1351908b) applied.

## Upgrades

Clusters of 0.2.0, 0.3.0, 0.4.0 and 0.6.1 were made by those releases' own programs, with `init` and with `up`. From 0.3.0 on, those of `init` were also tried with two shards and aggregators.
They had added and retired prefixes, a group's limit, a ban of a flood and, from 0.3.0 on, bans by hand and a lifted one. Those of `up` had one added prefix and, from 0.3.0 on, one ban by hand.

Every total was exact after the upgrade. In the clusters of `init` it was so again after more prefixes, a backup, the deletion of `prefix-changes.txt` and another restart.
Bans by hand stayed, the lifted one stayed lifted, and every ban's script got its unban in the end. Bans of floods from before 0.4.0 were lifted, as the changelog says.

## The library

The four examples of 0.6.1 compile unchanged, and `backbone` and `minimal` carry on from folders that they wrote then. On new folders that `backbone` waits until it calls `found`, which is the changelog's step.
With that step the other three give the right totals.

A cluster described in code waits on three empty folders, with an identity or without. One from 0.6.1 waits until it is given any identity, and then has its total.
A program that calls `found` at every start and never stores the identity still counts from zero when all folders are lost, since nothing outside them remembers the past.

## What was found

A starting replica [saved an added prefix's traffic under the enclosing one](../witnesses-assign-keys.md#counts-from-before-the-first-read). That is fixed. Bugs 1491 and 1492 have not returned.
