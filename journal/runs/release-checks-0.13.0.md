# Checks before 0.13.0

A model that wrote none of the code ran these, mostly on three cores of a machine with a load of 100 to 480. So nothing here judges a time bound.
The commits are 956c1e51 (0.12.0), d2790995 (after the code had moved to its new folders) and d86b56af (0.13.0, as CI ran it).

| check | result |
| --- | --- |
| An hour's soak | No wrong answer. Memory was level for switches, leaves and aggregators, but not shown to be for witnesses and replicas. |
| Fresh seeds | 14 of 121,100 failed. None shows a loss, a wrong total, a false flag, a false fresh answer or an unreported miss. |
| Upgrades | All nine disk formats open whole. |
| Old examples and clients | All build and run. |
| Packages | They work, after [bug 14503](../bugs/14503-package-fails-in-a-fresh-clone.md) was fixed. |
| The earlier bugs' scripts | 251 of 567 were run, and 219 pass. They found bugs [14501](../bugs/14501-part-of-a-router-at-another-replica.md) and [14502](../bugs/14502-standby-misses-a-quiet-router.md). |

## The soak

    tests/history/run.py --seed 14502 --replicas 3 --aggregators 1 --rate 50 --spray 10000 --seconds 3600 --survivors-after 60 --no-deadlines

It ran on 956c1e51 for 3,653 s on two shared cores, and passed. It had 60 kinds of fault, 196 starts, 500 pauses, 26 sprays, 348 floods, and 77,032 saved publishes. [Bug 150](../bugs/150-memory-grows-with-restarts.md) has the memory.

Many time bounds were missed, and those were not traced. Of 591 flags that were owed, 13 were missed, all on starved cores. Only 11 of 18 addresses over the limit were banned, and bans were listed past their linger.
Most of the 90 waits for a return to normal ran out after 20 s. The usual causes were `silent_ingress`, `sflow_missed`, `sflow_silent`, `input_unmatched` and `sflow_hold`. A quiet machine must show whether starving explains all of that.

A first soak, with seed 14501, 4 replicas, 2 aggregators and `--spray 50000`, **failed** after 1,443 s. Its fault `switches_restarted_unsaved` waited for a switch's `/readyz` while the witnesses were dead, and since 0.10.0 that never comes.
The fault now waits for `/healthz`, and ran three times in the second soak. The first also had three sprays after which the replicas still held counts back at 60 s, and 24 answers that the checker took for misses in silence. Those were not traced. The second soak had neither.

## Seeds

    simulate --seed FIRST --count 100    # ten at a time

| commit | seeds | run | failed |
| --- | --- | --- | --- |
| 956c1e51 | From 1,450,000,000 | 82,500 | 9 |
| d86b56af | From 1,451,000,000 | 38,600 | 5 |

About one seed in a hundred has a map, and no failure was of a map's flags. [Bug 123](../bugs/123-failing-seeds.md) lists the failures.

## Upgrades

    tests/history/upgrade.py --tallycast NEW OLD

The old programs were built with clang at `-O1`. Those up to 0.8.0 need `libcpp-httplib-dev`. The script checks totals, prefixes and bans after the upgrade, after a restart, and after the restore of a backup.
From 0.7.0 on, the old release makes that backup. Backups that were made by hand with earlier releases were not tried.

| release | disk format | to 956c1e51, by `up`, by `init`, and with two shards | to later code, in one shape |
| --- | --- | --- | --- |
| 0.10.0 | 9 | Whole | Whole on d2790995 and d86b56af |
| 0.9.2, 0.9.0, 0.8.0, 0.7.0, 0.6.1, 0.4.0 | 8 to 3 | Whole | Whole on d2790995 |
| 0.3.0 | 2 | Whole | Whole on d86b56af |
| 0.2.0, which has no shards | 1 | Whole | Whole on d86b56af |

Four attempts failed on a publish, on starved cores, and were repeated. One got 503, which the script now retries. Three got 504: two from the old program, and one from 956c1e51 after the upgrade from 0.10.0.
The script's clusters have no routers and no ExaBGP, so it does not try those upgrade steps.

## Examples, clients and packages

- The examples of 0.9.2 and 0.10.0 build with no warning against the packaged library of d2790995, and pass their own `run_examples.sh`. Their C programs also pass when they are built with their own headers and run with today's `libtallycast.so.0`.
- The Python clients of both releases declare, publish, read and follow at a cluster of 956c1e51.
- `./dev package` **failed** in a fresh clone. With the fix, both packages were unpacked in a scratch root, and the checkout was hidden. There `tallycast demo` and the Python client passed, as did `systemd-analyze verify` of the units. The packages' install scripts were not run.
- The packaged manual has 28 links into `journal/`, `src/` and `include/`, which the package lacks.

## The earlier bugs' scripts

They ran on 956c1e51 or later commits. All 102 of the kind "loss" were run, with 144 of the 173 of the kind "wrong", and all of 8001 to 8003 and 8101 to 8110, which pass. Bugs 8201 to 8211 have no scripts, only tests in CI.

A copy of the rigs got the changelog's steps. It declares each router, writes `ban_unit = "prefix"` for `ban_prefixes`, raises `linger_ms` to 4 s, and takes ExaBGP's file from `exabgp-config`. It moves a router by `apply`, and takes an unban that lacks only an actor as in force.

| outcome | how many | bugs |
| --- | --- | --- |
| Pass | 219 | About 35 needed a second run, mostly since they could not judge on starved cores. |
| Show | 4 | 4420, 4421, 4424, 4427 |
| Obsolete, since routers no longer move by themselves | 8 | 4407, 4425, 4437, 4438, 4439, 4442, 4447, 5004 |
| Obsolete, since bans are leases with a stated unit | 9 | 4701, 4702, 4716, 4720, 4721, 4734, 4740, 4748, 4752 |
| Obsolete, since their rules are now refused | 3 | 4517, 4611, 4613 |
| Could not judge, and not traced | 8 | 252 with `--updates`, 253, 4202, 4344, 4428, 4726, 4901, 5002 |
| Not run | 316 | The other kinds, and 29 of the kind "wrong". |

- 4420 and 4421 are bug 14501, which is open.
- 4424 is bug 14502. With its fix, and with a stop that waits for a release under way, the script passed in 3 of 3 runs.
- In 4427 the witnesses are paused for 7 s, which outlasts the 5 s that a stop waits. The owner exits with 0 and keeps its router, so the standby counts nothing. The owner now logs that.
- Seven that pass showed at first because of the rig. In 4422, 4441, 4506, 4513 and 4521 it had declared the router wrongly, and in 751 and 752 it misread an unconfirmed unban. With two addresses, 4441 loses 270 sets and reports that number, as documented.
- 5023 showed once on starved cores, where 351 of 534 lines had not come after 20 s. It passed in a second run, and was not traced.
