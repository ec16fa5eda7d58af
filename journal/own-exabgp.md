# Bans have an ExaBGP of their own

## The problem

ExaBGP keeps one route for each prefix and neighbour, with no owner, and drops a command that changes nothing. So an operator's route that equals a ban's cannot be seen, and the unban withdrew it (bugs 4018 and 7020).
The bridge had grown [a list before each command](true-to-the-routers.md), [counts of updates to keep that list](replaced/keeping-the-list.md), selectors, probes and flushes, and each fix left a smaller window.

## Options

| option | verdict |
| --- | --- |
| Refuse an ExaBGP whose table has another route | Not enough by itself. An equal route never shows in the table. |
| Refuse one that has any other *source* of routes | Chosen. `show neighbor configuration` names each neighbour's processes, and the table shows static routes. exabgpcli shows in neither, but ExaBGP sets `exabgp_cli_pipe` for its processes when that is on. |
| Have the bridge start ExaBGP | Not built. Every setting of a session, such as a password, would need an option of ours, and a bridge that died would end the sessions. |
| Read ExaBGP's file | Not built. The bridge would have to guess the path, and the file need not be what is loaded. |

One source is left that no inspection shows: a reload that adds a static route equal to a ban that stands. So the shipped unit has no reload, and runs on a copy of the file, which makes even a signal by hand harmless.
After a restart the table is inspected before the first command.

The same inspection refuses route refresh, graceful restart, ranges, and ExaBGP with its acknowledgments or its table turned off. The manual had advised against each, and each had code to limp along with it.

A refused ExaBGP still has the bridge's own routes withdrawn as their bans end, except one whose place another route has taken. To send it nothing at all would strand blackholes, and to withdraw all at once would end bans during their floods.

## What went with it

The flush is gone. It also served our own routes, when two forms of one waited for a router that had no session. The bridge now withdraws the old forms from that router's queue by name.

The list in shared memory stays. A new bridge could take the whole table for its own, but would have to turn ExaBGP's listing of a Flowspec rule back into a command, and would withdraw static routes.

## What it costs

Debian's own unit turns exabgpcli on, so everybody who followed the old manual must switch to `tallycast-exabgp.service`. An operator who announces other routes from the same host needs a second address for the session.
