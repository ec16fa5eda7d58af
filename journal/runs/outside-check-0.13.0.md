# The outside check of 0.13.0

A checker who wrote none of the product recorded what clients sent and got while nodes failed, and checked the records against docs/promises.md.
**It found five bugs. Four are fixed, and [14405](../bugs/14405-route-outlasts-unban-after-restart.md) is open.** No saved count was lost, no packet counted twice, no harmless host was banned and no revoked token was taken.
Each cluster had three cores of a machine at a load of 50 to 440, and the builds were clang's at `-O2`. So no time in P3, P8 or P14 was judged.

## The promises, and what checks each

The brief's five promises are P1 to P7. It also asks for a flag within 50 ms, which is P8, and for 400 replicas with 2 million prefixes, which only the benchmark shows.

| promise | checked by |
| --- | --- |
| P1, each count once | `run.py`, `heavy.py`, `library.py`, `site_record.py` and `region_record.py` for publishes and adders. `site_routers.py` for routers. The policing script for interfaces. |
| P2, order. P5, restarts. P6, outages. P7, stamps. | The same five recorders of publishes. None cuts power or copies a witness's folder as a plain copy. |
| P3, convergence | The same, but only that totals end equal. |
| P4, freshness | The same. Each answer must hold what was saved by its stated age. |
| P8, flags. P9, reports. | `run.py`, `flags.py`, `features.py` and `region_record.py`: nothing harmless is flagged, and misses are reported or on starved cores. |
| P10, overload | Only that each cluster recovers. |
| P11, bans | `site_record.py` and `site_routers.py` at a GoBGP router. `run.py`, `features.py` and `region_record.py` in the lists. |
| P12, tokens | `site_record.py` |
| P13, records | `site_routers.py` |
| P14, policing | The scripts in [this patch](outside-check-0.13.0.patch), which add to those of [the check of policing](outside-check-policing.md). |

`tests/history/site_routers.py` is new. Five declared routers are moved and renamed every few seconds under faults. One is softflowd or pmacct, and a sixth is in series with all of them.
Each marks every tenth of a second with a prefix of its own, so a doubled or lost step shows in the totals. A record was spoiled in five ways, and each was caught.

## Declared routers, bans, tokens and records in 0.12.0

The last fixes of these, in 0.11.0, had not been tried from outside. These runs are of 956c1e51, but for the last.

| seed | command | result |
| --- | --- | --- |
| 144002 | `site_routers.py --faults clean_restart --most 1 --moves 0` | Exact. One peak was 1.49 times the mean, since a late step and the next can share a window. The check now allows that. |
| 144003 | `site_routers.py --seconds 80` | Held |
| 144004 | `site_routers.py --sums --shards 2`, with kills, pauses, cuts and old disks | The totals held. One ban lapsed and two floods had two records, while the starved recorder sent a quarter of its traffic, which is under the limit. It now notes its own stalls. |
| 144005 | `site_routers.py`, with cuts and loss | The recorder's own rule of loss stopped its sender. It was mended. |
| 144006 | The same | **[14402](../bugs/14402-apply-spoils-a-clean-stop.md).** Five bans also outlasted their floods, rightly: a listener had only untracked traffic left, so its ingress was not heard. |
| 144007 | `site_routers.py --shards 2` | Held |
| 144008 | `site_record.py --seconds 70 --restores 1` | Held |
| 144009 | `site_routers.py --pmacct --sums` | **[14403](../bugs/14403-restarted-ingress-doubles-a-record.md)** |
| 144010 | `site_record.py --faults actor_away,term,term,pause,old,empty,power` | One ban did not end, for the reason in 144006. That recorder's closing trickle now goes to a tracked host. All else held. |
| 144011 | `site_routers.py --sums --moves 4`, with all nodes killed four times | Held. Routes went while every actor was dead for 15 s, as the manual says. The check now allows that. |

Scripts then moved a router under a banned flood in five ways. The ban stayed through a cut of the new owner from the switches, an outage of the witnesses, restarts between two templates, and a death half a second or more after the move.
It lapsed when the new owner died at once, which is [14401](../bugs/14401-ban-lapses-when-new-owner-dies.md). The first fix passed its unit test, and failed that script in four runs of four. The second passes it, and three variants.

| what was to hold | in 0.12.0 | now |
| --- | --- | --- |
| A packet counts once, where it enters. | Held | Held |
| Nothing is counted or banned on a guess. | Held. Wrong ports and timeouts were named with what to write. The 2 s were not timed. | Not tried again |
| Declaring 400 routers is quick. | Not tried | Not tried |
| A planned move loses nothing. | 14402 | Held, but for the 2 s that the manual states for a router that numbers its datagrams for each replica. |
| What a fault loses is reported in packets. | Only at moves. An owner that is killed or paused shows a cause, and at most a count of datagrams. | The same |
| A ban does not lapse while its flood may go on. | 14401 | Held |
| A confirmed unban or revocation holds at every node. | Revocations held. Unbans have 14405. | The same |
| There is one configuration, and a publish is whole. | Held | Held |
| A record follows its traffic's times. | 14403 | Held |
| The code is shorter for these designs. | No. From 0.9.2 to 0.10.0, src/detector went from 52,013 lines to 51,898, and src/ from 110,053 to 111,577. | No |

## The records of 0.13.0

Seeds up to 144108 ran on 9267c624, and up to 144114 on the sources of 9c59e3d9, which adds the fixes of 14401 and 14403. The last three ran on cb95324e, which has the new wire version. Each ran once.

| seed | command | record | result |
| --- | --- | --- | --- |
| 144101 | `run.py --replicas 4 --aggregators 2 --shards 2 --leaves 2 --rate 100 --spray 100000 --seconds 0 --no-deadlines --faults rollups_overtake_reads,servers_split,replica_paused,death_during_pause,saved_then_disks_lost,spray_and_clean_stop,mixture` | 1,115 saved, 1,912 answers | Held. Four flags took up to 77 ms on starved cores. |
| 144102 | `heavy.py --replicas 3 --faults one_of_a_role,replica_paused,heavy_loss,partition,stutters,replicas_restarted` | 5,035 saved, 9,524 answers | Held |
| 144103 | `faults.py 144103 auto` | 10 rounds, 5.6 million packets | Held |
| 144104 | `region_record.py --faults core_lost,region_cut,replicas_killed,core_paused,restarts_in_cut` | 990 saved, 2,174 answers | Held, with late ends of bans: see below. |
| 144105 | `library.py --replicas 3 --aggregators 1 --seconds 0 --no-deadlines --faults replicas_restarted,two_disks_lost,stutters,partition,mixture` | 198,925 saved, 42,303 answers | **Out of time:** see below. |
| 144106 | `run.py --replicas 4 --takes updates --leaves 0 --rate 200 --spray 100000 --seconds 0 --no-deadlines --faults replica_paused,heavy_loss,switch_down,saved_then_disks_lost,attack_under_faults,mixture` | 5,001 saved, 5,286 answers | Held, with misses on starved cores: see below. |
| 144107 | `site_record.py --shards 2 --sums --tuning --seconds 60 --restores 1` | 2,682 saved, 5,538 answers, 28 applies, 118 orders | Held |
| 144108 | `faults.py 144108 xdp --aggregators 1` | 10 rounds, 5.6 million packets | Held |
| 144109 | `site_routers.py --seconds 90 --sums` | 4,455 marks, 33 floods, 15 faults | **14405.** All else held. |
| 144110 | `site_routers.py --seconds 70 --pmacct --most 2 --faults loss,restart,clean_restart,pause,mute,kill` | 4,030 marks, 27 floods, 15 faults | **14405.** All else held. |
| 144111 | `heavy.py --replicas 3 --aggregators 1 --faults replicas_restarted,two_disks_lost,stutters,partition,mixture,stops_in_spray` | 2,003 saved, 6,221 answers | Held |
| 144112 | `library.py`, as 144105 with no aggregator | 8,304 saved, 3,852 answers | Held |
| 144113 | `flags.py --replicas 3 --rate 100 --aggregators 1 --faults one_of_a_role,partition,saved_then_disks_lost` | 79 changes of flags | Held |
| 144114 | `features.py --replicas 3 --rate 100 --faults site_replaced,actors_down,mixture,restored` | 1,371 saved | Held |
| 144115 | `site_record.py --sums --seconds 45 --restores 1` | 2,181 saved, 5,672 answers, 31 applies, 81 orders | Held |
| 144116 | `run.py --replicas 3 --takes updates --leaves 0 --rate 100 --spray 50000 --seconds 0 --no-deadlines --faults replica_paused,switch_down,saved_then_disks_lost,attack_under_faults,mixture` | 2,921 saved, 3,040 answers | Held, with a late recovery: see below. |
| 144117 | `site_routers.py --seconds 50 --shards 2` | 2,490 marks, 18 floods, 9 faults | Held |

In the rounds of policing, neighbours, allowed and exempt hosts lost no packet, and a dead or paused replica dropped nothing after 2 s. Totals were exact unless an ingress was killed, and never too high. With no fault, a flood of almost four times the limit got 1.00 to 1.08 times it.

`after_a_flood.py` tried the cap at each interface, under tc and XDP. Steady, moving and rare bursts of traffic under the limit lost nothing. Nor did twice the old limit after a raised limit, `allow`, a dry run, an unban or the replica's death.

## What failed

- **144105 ran out of its 330 s.** After each fault that recorder waits for a local read of all keys, which sums refuse while keys are busy, so each wait took 30 to 65 s. The check of what it had recorded found only that the run did not finish. 144111 covers the library with sums.
- **In 144106, a flood of 2 s was not banned,** and four flags were missed. All four replicas had waited over a second for a core, and each said that it read its inputs over a second late. That flood's record covers 1.1 s, and names no missing ingress.
- **In 144106 and 144116, replicas still called themselves blind at the end.** The kernel had dropped samples at paused replicas. That is shown for 30 s, and the recorder waits 20 s.
- **In 144104, six bans outlasted their linger by up to 19 s,** by the recorder's count. They were listed as unconfirmed for most of that time. Ingresses said that they read their inputs late, or that none of their traffic went to a tracked prefix, and either holds a ban. The recorder believes that only just after a fault.
- **Bursts with a mean of 0.9 times the limit lost 4 of 40,652 packets, and 115 of 52,003.** The sender's busiest 20 ms had 1.06 times the limit, so P14 allows it. In five further runs of such bursts 0.13.0 lost none, and 0.12.0 lost 33 in one.
- **Pulses of five times the limit, for 20 ms in every 400, passed almost whole.** Their mean is a quarter of the limit, and P14's bounds begin anew with each pulse.

## Changed tests

| change | verdict |
| --- | --- |
| 81d640b2 waits for an add before the next publish. | As strict. The test's subject is what an observer sees, and the add is now sure to have been made. |
| 35de06f5 slept a second before accepting a loss. | **Looser.** Without the sleep, 4 of 14 runs failed, which was [14404](../bugs/14404-accepted-loss-rests-on-the-clock.md). That is fixed, and the sleep is gone. |
| 62d284d8 retried a refused publish. | **Looser.** It hid [14001](../bugs/14001-ready-replica-refuses-a-publish.md), and is undone. |
| `switches_restarted_unsaved` waits for `/healthz`. | As strict. The flood comes no later. |
| `upgrade.py` publishes side by side, and retries a 503. | As strict on totals, since an unknown outcome still fails it. It no longer requires that the publish after a saved one is taken at once. |
| Four tests read other pages of the manual. | As strict. The guide's 15 shell blocks are the same, byte for byte. |
| Tests moved into the folders of their sources. | As strict. No test's name has gone, every file is still built, and no number or assertion changed. |
| `LostPages` has its helper split, and the scene of records can restart an ingress. | As strict. The older tests do what they did. |
| The scripts of fixed bugs were deleted. | They were expected to fail, and judged nothing in CI. But only unit tests now guard 14401, 14403, 12801 and 12905, and the first such test of 14401 passed on a fix that did not work. |
| The benchmark's scraper notes the last report four times a second. | True to what an operator sees, which is a report of at most 1.5 s ago. It excuses more than before, so `unreported_misses` cannot be compared across this change. |

The change to `site_record.py` above is the checker's own, and [another model](changed-tests-0.13.0.md) has reviewed it.
