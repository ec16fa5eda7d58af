# A review of the fixes to detection and bans, for 0.14.0

A model as tester read the changes from 03ff59f0 to 567d16a3, and ran 567d16a3 as real processes on three busy cores. It had half an hour, and judged no times under a second. The scripts are in `tests/open/cases/sight`. Each showed its bug in two runs or more, and passed its control once.

## Finds

| bug | what happens | in 0.13.0 |
| --- | --- | --- |
| [21201](../bugs/21201-last-carrier-dies-as-calm.md) | An alert ends as calm when the last ingress of its flood dies. | It has no `lost_sight`. |
| [21202](../bugs/21202-silent-router-passes-for-calm.md) | An alert ends as calm before its router's silence is noticed. | It ends as early. |
| [21203](../bugs/21203-gap-in-long-window-lifts-ban.md) | A gap in a long window lifts a host's ban during its flood. | Yes. |
| [21204](../bugs/21204-unbans-delay-floods-script.md) | A carpet's unbans make a large flood's script wait. | No. |

## What held

Each of these was one run, unless it says otherwise.

- **16201.** One of three regions lost its time server under floods of 1.5 times the limit. The alerts and bans of a prefix and of a host stayed, with sFlow and with flow records.
- **16205.** Two ingresses of a region were cut from one or both of their switches in twelve random steps, some by a loss of 70%. Every short flood of 1.8 times the limit was flagged. A long one kept one alert, and traffic at 0.88 times raised none.
- **20400.** All clocks stepped four times, by 12 to 300 ms, both ways. Moving traffic at 0.88 times the limit was not flagged. The four floods that began with a step were missed, and each step was reported.
- **16206.** The alert stayed through the gaps of bug 21203, and the ingress was called silent.
- **20701.** A region of 18 ingresses was cut off. A ban through another region ended in time, and its alert as calm. A ban through the lost region stayed as unconfirmed, and its alert had `lost_sight`.
- **Loss.** Two bans stayed while their ingress lost 85% of its datagrams.
- **16514.** Two hosts with one digest were flooded at once, and ended apart. Each had its own alert, peak, ban and record.
- **14405.** The only actor with an ExaBGP was killed twice, and some of nine bans were lifted meanwhile. Those routes were gone as soon as it was ready, and the others stayed. A bridge of 0.13.0 kept the route, as that bug's page says.
- **Stored data.** Release 0.13.0 stored five bans and six records, two of them open. Two of its actors were killed, and the third was stopped. The new release had them all, and announced the five routes. The closed records were the same in every field, and the bans differed only by the time for which nothing had run.

The fixes of 16106, 16109, 16202, 16203, 16204, 16207, 6702, 14401, 16107 and 16806 were only read. Bug 16105 had no page at this commit, and its change was read in part. Of 20704 to 20708 only 20707 was marked fixed, and that was not tried.

## The changed tests

These verdicts come from reading. No test or mutant was run.

| test | verdict |
| --- | --- |
| `CutsThatCouldHideAFloodKeepItsAlertAndAreReported`, now `...ProveNoCalmAndAreReported` | It is weaker on purpose. The old one forbade any end under the cuts, and the new one demands an end with `lost_sight` after a hold. That is a change of behaviour, and the test of it is exact: it keeps the checks of the report, and forbids an early calm. It does not ask what becomes of the flood's ban. |
| `AFullListEndsTheAlertOfAFloodThatItWouldStillShow`, now `AFullListEndsAnAlertAsCalmOnlyIfItWouldShowAnyFlood` | It is stricter at a floor of 2, which may no longer pass for calm, and it adds 0.9. It is weaker on purpose at 10, where the alert had to stay and now ends with `lost_sight`. It still needs an end in each case, but no longer checks that there is exactly one. |
| `sums_test.cpp` | It is as strict. Both names for the age stand for 650 ms. |
| `sectors_test.cpp`, `rig.hpp`, `embedded/api.cpp` | They only follow changed types, and are as strict. |
| `tests/history/heavy.py` | It is stricter. A local read must now follow every earlier answer, and not only those for its own topics. |
| `tests/sim/world/flags.hpp` | It is stricter, since an end as calm during a flood now fails a run. |
| The mutants `holes_ignored`, `any_era`, `short_memory`, `backlog_is_metered`, `signals_trust_clock`, `silence_holds_alerts`, `silence_unreported`, `regions_are_one` and `counts_where_heard` | They follow the code, and take the same rules away. But `any_era` now reads an empty optional where a frame has a mark, so there it could fail for the wrong reason. |
| The mutant `waits_are_path` | It is weaker. It now takes two rules away, so its test no longer shows that the first is needed by itself. |

## The argument of 6702

It holds that an alert must stay while no meter is heard, if an end has to mean calm. Since `lost_sight` exists, that is a choice, and the manual states it.

## Leads that were not followed

- Cuts and a full list now end an alert with `lost_sight`, but make no ingress blind. So the linger of that flood's ban should run, and its samples should stop with the alert. In 0.13.0 the alert stayed.
- A restart of all meters empties a long window as a gap does, and may lift a ban as in bug 21203.
- One lost datagram of flow records should end an alert as calm, as in bug 21202. So should a dead mirror with a hold under `silent_after_ms`.
- A full recorder offers a refused flood again only when it studies the case. Cases that are never studied were not traced.
- An open record now claims up to 22 s more under load. After its actor's death, that may join two attacks that were over a hold apart.
- An active alert's `ingresses` gave 91% and 9% in both runs of bug 21201's script, where the true shares were about 98% and 2%, and 42% and 58%. The list may be stale.
