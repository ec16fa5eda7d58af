# Keeping ExaBGP's list of routes

## The problem

To spare the operator's routes, the bridge listed ExaBGP's table before each ban ([true-to-the-routers.md](../true-to-the-routers.md)). A ban took 219 ms with 1,000 such routes
and 4.8 s with 10,000, where 0.4.0 took 10 and 72 ms.

## Options

I read ExaBGP 4.2.21 for these, and built only the last.

| option | outcome |
| --- | --- |
| List in the background, every 2 s | ExaBGP runs its commands in one queue, so a ban waits behind the list. A long table is being listed nearly always. |
| List seldom, and put the operator's route back after an unban | A route that was added since the list is overwritten before anyone has seen it. |
| Give our routes a `path-information`, so that they never replace another in the table | The router's copy is still replaced, and only resending the whole table restores it. |
| Keep the list while the routers are sent no updates but ours | Chosen. |

`show neighbor extensive`, which the bridge asks twice a second anyway, counts the updates that each router was sent. A count that falls, or rises by more than the bridge's own commands, means that
the table changed. The bridge then lists it at once, whether or not a ban waits. A ban needs counts that are at most 250 ms old, as the list had to be. A list that takes under 30 ms
is still made before each ban.

## Results

These are bans by hand, from the call until `bans` says blackhole, with two routers, on a machine with a load of 100 to 250 on 32 cores. `test_routers.py` prints them.

| static routes | three bans, once the table is still |
| --- | --- |
| 1,000 | 87, 56 and 46 ms |
| 10,000 | 225, 62 and 74 ms, and in another run 29, 66 and 353 ms |

## What is left

- A ban just after the table changed waits for the list. With 10,000 routes that had just been loaded, the first two took 4.9 and 16 s.
- Two kinds of change do not show in the counts. One is a route for only a router that has no session. The other is a lone update within a second of commands of ours that ExaBGP sent as one update.
  A ban of that very prefix would replace the route. The list is therefore made again after 100 times as long as it took, while there are bans, and so 1% of those wait for it.
