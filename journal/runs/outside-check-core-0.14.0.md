# An outside check of the core, before 0.14.0

A model that wrote none of the product read the exact lane's code, and ran commit 03ff59f0 (release 0.13.0) as unchanged processes. Each cluster had four cores of a busy machine.
No saved count was lost, doubled or shown in part, no answer went back, and no fresh answer lacked a saved publish. The finds are in the witnesses' use of memory, and in `status`.

## Finds

| bug | what the user sees | runs |
| --- | --- | --- |
| [20603](../bugs/20603-higher-cap-kills-witnesses.md) | Witnesses run out of memory under a limit of 2.5 GiB, though a lower one is enough. | 2 of 2 |
| [20604](../bugs/20604-refill-ends-other-witnesses.md) | Refilling one witness ends the other two, with a limit on memory and very large totals. | 3 of 3 |
| [20602](../bugs/20602-full-variable-has-no-backup.md) | A variable that was accepted leaves no witness the memory for a backup. | 4 of 4 |
| [20601](../bugs/20601-status-never-says-outlived.md) | `status` never says that a dead witness has been outlived. | 4 of 4 |

Each has a script in tests/open/cases/core, which passes with `--control`.

## What held

Embedded replicas made adds, and publishes of up to 16,000 entries that check themselves. The load and its checker were an earlier tester's, with further faults and settings.
Reads were checked for whole publishes, each publisher's order, going back, and freshness (P1, P2, P4 and P5). At the end all replicas had to agree and to have every saved publish (P6).

These 14 runs had 160 faults, about 49,000 checked reads and about 54,000 saved publishes. In the nine where no replica was killed, the totals also equalled all adds. A kill is not a power cut, since unsynced data survived it.

| setting | runs | faults |
| --- | --- | --- |
| Sixteen shards | 1 | 14 kills, pauses, cuts, losses and empty folders |
| Three regions and three shards, with no delay | 1 | 40, with cut regions and old or empty folders |
| Regions 20 to 460 ms apart, one run with two shards | 3 | 37, with old folders, lost regions, two lost folders, and restarts behind a seal |
| Two million keys, and 2.4 million adds a second | 2 | 14, with two lost folders, all witnesses killed, and restarts behind a seal |
| Counts at all of 2^26 keys, with sums | 1 | 2 restarts of a replica |
| Hosts whose uptimes ran from 1 s to nine years | 1 | 15 kills, of up to all nodes |
| Quotas of 1% to 10% of a core, by control groups | 1 | 7, each at up to four nodes |
| 1,300 listed replicas, of which three ran | 1 | 10 |
| Ticks of 100 ms | 1 | None |
| Ticks of 1 ms, the smallest datagrams and logs, and rings of 64 KiB | 1 | 15 |
| The whole cluster on one core | 1 | 6 |

These checks held too:

- **Two runs of one replica** shared its address 34 times, with two shards. The older either stopped or went on saving, and all replicas agreed at the end. In the last 13, publishes that were refused at the takeover were also checked to be in no total.
- **Rolling restarts under load** added an aggregator, changed the key in three rounds, and changed the tuning and back. The totals equalled all adds, and 2 of about 7,200 publishes were refused.
- **Sixteen shards of the packaged program** went through a backup, two lost folders in three shards at once, a restore of one shard, a kill of all nodes, and a reshard to three. The totals of 1,600 prefixes fitted the HTTP answers after each.
- **With counts at all of 2^26 keys and sums,** an empty witness was refilled in 7 s, and all three restarted in 10 s. A backup took 26 s and a restore 35 s. The restored totals were not read.
  With almost no counts, a publish reached another replica's own totals in at most 0.64 s.
- **Sixteen limits on data, addresses or open files** were put on witnesses, switches and an aggregator. None aborted or hung, and the totals equalled all adds.

## What was not judged

- Detection, responses, inputs and tokens.
- P3's second, apart from the case above. Totals were first compared one second after the last publish, and a large comparison itself took seconds.
- P7, and real power cuts.
- Memory limits by control groups, which were not made. The program reads only those of version 2, and this machine's are of version 1.
- Replicas that list their topics. The checker had a wrong list, and stopped one of them at the end of the only such run. Three other runs stopped early at bug 20601 or at the first lead below.

## Leads that nobody followed

- With 2^26 keys, sums and 6 million adds a second on four cores, a restarted replica was not ready after 40 s. That run was overloaded.
- With counts at all of those keys and a light load, a restarted taker of sums needed 12, 28 and 40 s. In the last, the witnesses made three more snapshots or whole rollups, and the other replica's own totals grew 40 s old. A pause of 5 s cost 12 s.
- With 2^26 keys and sums, each idle witness used 0.7 of a core, probably to sweep all keys for each rollup.
- Bugs 20602 and 20604 should be worse under a control group's limit, where the kernel ends the process. A replica's allowance of 96 bytes a key was measured in the same way as the witnesses'.
- By the code, a replica that lists only an added variable gets no manifests if the cluster was founded with one variable of one topic. It would then have to fetch every update.
- A witness puts together at most 32 long queries at once for all replicas. That held with 64 readers at three replicas, and was not tried with hundreds of replicas under loss.
