# A review of the fixes to routers, the library and HTTP for 0.14.0

A model read the changes from 03ff59f0 to 7612ecf4, and tried them on real processes for half an hour, on a busy machine. Most of that time went to routers. The scripts are in tests/open/cases/moves.

## What was found

| bug | what happens | in 0.13.0 |
| --- | --- | --- |
| [21101](../bugs/21101-two-ways-count-twice-at-a-move.md) | A move counts twice what two addresses both bring. | No |
| [21102](../bugs/21102-replica-gets-its-own-end-back.md) | A replica gets its own old end back, and later moves count twice. | No |
| [21103](../bugs/21103-one-part-named-anew-counts-twice.md) | 20300 remains if only some domains are named for each collector. | Yes |
| [21104](../bugs/21104-pause-drops-waiting-records.md) | A pause after a move drops records that wait for a template. | No |
| [21105](../bugs/21105-cut-off-standby-loses-unreported.md) | A standby that is cut off during a stop loses traffic, with no report. | It is worse there. |
| [21106](../bugs/21106-chunked-bodies-refused.md) | Chunked publishes are refused at 13 MiB. | No |
| [21107](../bugs/21107-copies-hide-a-dead-card.md) | Copies from a second address hide a dead card. | No |

## What held

Seventy routers with random habits sent sFlow, NetFlow 9 and IPFIX to an owner and a standby. They had up to three probes, shared or changing ports, paths that differed by up to 0.8 s, and restarts. Each router's total was checked after each step, with one seed.

- The cluster began on 0.13.0, and was upgraded while its routers were lent to the standby. The table opened, the owner took the routers back, and nothing counted twice. The return left out 19 packets and reported 19, as the manual allows after the old holder's restart.
- Then came a move, a restart of the owner, a stop with the standby paused, a stop with two witnesses paused for 7 s, and a move during such a pause. Routers that sent the same datagrams to both were exact, but for one that restarts at random and lost 15 packets in one step. Two that number for each collector showed 21102.
- A router with 48 ports that had rare bursts caused no false `exporter_divided`.
- Under up to 300 HTTP publishers, the total equalled the calls that got 200.

## Calls that are now refused

A publish that waits a second to be parsed gets 503. With 300 jobs that sent 2,000 items each on three busy cores, 244 of 1,529 calls were refused, and so was a publish of one item. Release 0.13.0 served them all, at about the same pace.
The refusal is safe and was intended by [16311](../bugs/16311-revoked-token-still-publishes.md). But the reference does not list it, and the second check of the token already keeps that promise.

## The tests that were changed

| test | verdict |
| --- | --- |
| `ALocalReadIsRefusedOnlyWhile...` in sums_test.cpp | It is stricter on order, since it holds a local read to another key of the same publish. The old demand that other keys are always served had to go. It no longer shows that a publish reaches the own copy with no read from a witness beside it. |
| tests/history/heavy.py | It is stricter. |
| `PastTheirLimitAPileCountsWholeOrIsLeftOutWhole` | It has the same checks, and now reaches the pile through the real limit. Its datagrams are 1 ms apart in place of 1 s, so it does not reach the second pile, for those that come after 4 s. |
| `OwnerTable.ComesBackWhole...` | It is stricter, with every truncation. |
| ownership_test.cpp, `SeededOwners` and router_world.hpp | The old checks stand. No router there sends one packet by two addresses, which is why 21101 passed. |
| `test_status_says_what_is_wrong_and_what_to_do` | It accepts either of two pieces of advice at first, and then requires the new one, which fits the new behaviour. But it is weaker in one point: no test now requires "restart no other witness", so saying too early that either may restart would pass this one. |
| test_sflow.py, http_server_test.cpp, waiters_test.cpp, the tests of IPFIX and sFlow, and the tests of held counts, stops, ticks and lifetimes | They follow new interfaces, and are as strict. Those that add counts now check the result. |

The changed tests of alerts, attacks, capture, routes and the simulator were not read. Nor were the small changes to the other tests of the library and of adders.

## The arguments that a bug cannot be fixed

- **15001** holds. A switch's folder could carry the mark too, which would narrow the assumption but not end it.
- **15004** holds for totals at the moment that they are counted. It does not hold for the report in the row of `fixed_templates`. When the router repeats its template, the two histories differ, and the replica could compare that with the one that it stored. By the code, it does not. The two rows on border ports are only likely to look alike, since unsampled flows from two routers could be matched.
- **15007** holds.
- **15013** holds as an argument for some bound, which is all that it claims.
- **152** holds.

## Leads

- The fixes 16001, 16302 to 16305, 16307, 16308, 16310, 16311, 15003, 14004 and 20100 were judged only by their entries and by parts of their code. No fault was seen, and none was run with the installed library or under a cap on memory.
- The limits of 16401, 16409, 16410 and 16411 were not run again, nor the report of 15002.
- A NetFlow 9 sender that takes a new port for each datagram may also pass for the successor of any dead card.
- An upgrade in the middle of a forced move, or with a will in the table, was not tried.
