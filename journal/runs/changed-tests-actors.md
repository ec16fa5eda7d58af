# Tests that grants and the ExaBGP for bans have changed

## An ExaBGP with other routes is refused

| test | change and reason |
| --- | --- |
| `test_routers.py`: `test_a_route_of_the_operators_outlasts_a_ban_and_an_unban`, `test_a_rule_of_the_operators_…`, `test_a_long_table_delays_no_ban_…` | Replaced by `test_an_exabgp_that_holds_other_routes_is_refused_and_keeps_them`. The operator's routes and rules must still outlast a ban and an unban. Other bans no longer go out beside them. |
| `test_a_route_that_the_operator_adds_during_a_ban_takes_its_place`, `test_a_router_that_dies_just_before_a_flush_…` | Replaced by `test_a_route_that_a_reload_puts_in_a_bans_place_outlasts_the_unban`. There is no flush, so it no longer asks which next hop the routers end with. `test_a_router_that_was_away_gets_only_the_last_form_of_a_route` covers what else the flush did. |
| `test_an_equal_route_in_a_restarted_exabgp_…` | It now expects the refusal. The route must still stay. |
| `test_route_refresh_slow.py`, and the runs of `test_only_what_the_router_can_have_…` without acknowledgments and with a router that lacks the process | Those settings are refused, which `test_an_exabgp_whose_settings_could_strand_a_route_is_refused` shows. |
| `test_a_route_that_nobody_renews_…` | A static route showed that the session was up. It now asks the router. |
| `speaker_test.cpp`: the tests of equal routes, probes, flushes, refreshes, ranges, graceful restart and missing acknowledgments | Their mechanisms are deleted. `AnExabgpWithAnotherSourceOfRoutesGetsNoCommand` and `OnceRefusedItOnlyWithdrawsItsOwnRoutes…` replace them. The stand-in now keeps a true table. |
| `test_a_ban_that_ends_while_the_pipe_is_moved_loses_its_route` | It moved the pipe by a reload, which the shipped unit does not allow. A bridge no longer adopts the routes of another pipe. The test now requires that `status` names the route, and that a restart clears it. |
| The open scripts of 4018 and 7020 | `test_an_equal_route_from_another_source_outlasts_an_unban` |

## An unban needs every actor, and a ban needs a grant

| test | change and reason |
| --- | --- |
| Each test that unbans while an actor is stopped or paused | It expects 504, `in_force` and that actor's name, in place of 200. What must happen to routes and scripts is unchanged. |
| `test_an_unban_that_waits_at_a_paused_actor_works_once` | A second unban gets that 504 too, and not 404, since the paused actor still has the ban. |
| `ActorsThatAllStartWithoutWitnessesBanFloodsAndTakeUnbans` | They take unbans as before, and ban only once one of them has the orders. |
| `test_a_flood_in_another_shard_is_flagged_and_blackholed` | The replicas restart one after another, and not all at once, for the same reason. |
| `test_another_shard_tells_an_actor_with_no_folder_of_the_exemptions` | The copies are deleted. `test_an_actor_with_no_folder_bans_nothing_until_it_has_the_orders` has the same faults, and the exempt host must still never be banned. |
| The open script of 4012 | `test_an_actor_that_is_cut_off_keeps_its_bans_and_starts_none` |

## Others

| test | change and reason |
| --- | --- |
| The two expected failures in `test_stalled_actor_slow.py` | A script runs at least once. They now require the repeat, and that it has the first run's id. |
| `AHostsProofIsDatedByItsAlertOnlyIfThatHadTrafficEnough` | A proof is never dated by its alert. The expected failure of 6703 now passes, and demands more. |
| The open script of 6086 | It needed the program of 0.9.0. `AHostsDiversionThatOneOfRelease090WouldOutlastIsRefusedAndNamesThat` builds the same order. |

## Checked by another model

I read the changes to the cluster tests, the site's checks and `orders_test.cpp`. Those to `speaker_test.cpp` I judged only by the tests with real routers.

| tests | verdict |
| --- | --- |
| Unbans while an actor is away | Stricter, as they name who lacks the order. `unban_while_first_may_be_away` takes either answer, rightly, since the kill races with the call. |
| The operator's routes | As strict about those routes. That bans go out beside them is withdrawn by the design. |
| The moved pipe | Looser: a route stays until a restart, and is named. It needs a reload that the shipped unit refuses. |
| Actors that all start without witnesses, and the flood in another shard | Looser by the design, and the manual says so. |
| Repeated scripts | They could not fail before, and now can. |
| `tally.unconfirmed > count / 4` in the seeded test of grants | The test is new. The bound only shows that the case arises, and each step is judged whatever it is. |
