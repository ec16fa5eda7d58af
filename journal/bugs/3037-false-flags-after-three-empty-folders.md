# 3037. False flags and unproved bans after all three folders were lost

Status: fixed

## Found by

The run `features-sums` of `tests/history/before_release.sh`, on the final code of 0.9.0. It ran once, beside eight other checks.

```sh
python3 -B tests/history/features.py --replicas 4 --rate 100 --aggregators 1 --shards 2 \
    --faults site_replaced,mixture,actors_down,saved_then_disks_lost,restored,three_empty
```

## How it showed

Rules were being applied, and prefixes added and retired, throughout. The counts are of answers, so one wrong alert counts many times.

| the checker's finding | answers | the examples came in or after |
| --- | --- | --- |
| A false flag, against P8, on a light carpet's sum and on a host | 343 | `three_empty`, which restored a backup of a running node |
| A ban with no proof, against P11 | 148 | The same |
| A ban that ended late | 62 | `restored`, `actors_down`, `three_empty` and `mixture` |
| `join` gave an earlier revision than the last | 1 | `site_replaced` |

No total was wrong. The same check with updates, one shard and no restore passed. We do not know whether the fault is in the product or in the checker, which is new.

Every listed false flag belongs to one wave of IPFIX records, which the outage made the run's longest, at 21 s. The first came 13 s into it, at 1,013 packets a second against a limit of 1,000, and the sum was flagged at 1,001.
So the cause may be the wave's length, or records that were replayed or misdated as the nodes restarted, and not the restore itself.

## Cause

That guess was wrong, and so was a later one, that this is bug 4401. The same run still gave false flags and bans with 4401 fixed. Its logs show that the replicas started again up to 9 s apart after a restore.
The old runs kept their inputs until they ended. The first new run meanwhile took every router that it got, so both flagged it, and a shard that was not restored counted it twice.

## Fix

A replica stops its inputs as soon as a restore ends its run. A new run leaves a router that it did not have to others for 2 s, or for 20 s if another says that it has it, and then fences that one off.
Asking the others was not enough alone, since a run that is ending no longer answers.

## Test

The run above failed three times of three before the whole fix, and passed three times of three after it, twice with its first seed. Two of those still noted 27 and 36 late answers about bans. None showed the old revision.
`Grants.AfterARestoreOfAnotherShardAreLeftToAnOwnerThatRestartsLate` failed without the wait. Only the run shows that the inputs stop.

## Cost

In a cluster that has ever been restored, a new router waits 2 s at a replica that started under 30 s ago.

## The late ends

The wish of a run that has died or paused outlasts its linger by 3 s, so that the next run can prove the flood again. All four faults of the late answers can end actors' runs.
tests/open/cases/doubts/ban_outlasts_linger_after_kill.py shows it: with a linger of 2 s, the ban ended after 4.8 s if an actor was killed as the flood ended, and otherwise after 2.1 s.
One more run of the command above, at a load of over 200, passed.

The 3 s were kept, and no build without them was tried. Actors that restart, or have lost the flood's ingress, cannot yet tell whether it goes on, so without them this bug turns into [4011](4011-ban-ends-while-its-ingresses-cannot-be-reached.md).
They could be dropped where a live actor has heard every ingress see the flood end. That needs a wish to say how it ended, and is not built.

## Since bans are leases

The grace is gone: a lease ends on time while any actor hears its ingresses. See [bans as leases](../bans-as-leases.md). `Leased.ABanEndsOnTimeWhicheverActorsDieOrPauseAsItsFloodEnds` takes the script's place.
