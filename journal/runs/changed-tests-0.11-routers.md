# Tests of routers that changed in 0.11.0

| test | change | why |
| --- | --- | --- |
| `Owners`: `TheHolderCountsOnUntil...`, `AnHeirSaysThat...`, `ARouterThatBeginsNewNumbers...`, `NorDoesOneThatIsRestartedToTurn`, `AHolderThatStopsPassesOn...`; `Move.IsExactIfTheRouterTurns`; `test_moves_lose_nothing_whether_the_router_sends_to_both_or_turns` | The router that turns is declared with `same_datagrams`. They demand the same totals. | Without the key, a turn now leaves out 2 s. `Move.OfARouterThatTurnsAndDeclaresNothing...` demands that those are reported. |
| `SeededOwners` | Planned runs declare `same_datagrams`, and runs with faults do for half of the routers that number once. **Stricter:** own numbers no longer start apart, and a loss on another replica's path excuses nothing. No packet may be signalled twice, now under faults too. | [9603](../bugs/9603-own-numbers-count-twice-at-a-move.md) |
| tests/open: `old_revision_flags.py`, `stop_loses_waiting_records.py` | Removed | test_old_owner.py and test_unread_records.py take the same steps, and pass. |

## Checked by another model

By reading only.

| test | as strict? |
| --- | --- |
| The tests of a router that turns | No, because the product promises less: by default a turn was exact, and now leaves out 2 s. The new test demands that bound and its report. A move of a router that sends to both is still exact with nothing declared. |
| `SeededOwners` | Stricter in what it demands. Its seeds draw other runs than before, and no planned run has the default of `same_datagrams`. |
| Not listed: `router_world.hpp` | Yes. A packet counts as signalled only while its replica hears the switches, which is so in all earlier tests. |
