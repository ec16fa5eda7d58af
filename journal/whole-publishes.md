# A publish is whole

## Problem

A call that needed several updates could be saved in part if its publisher died ([6705](bugs/6705-unknown-publish-saved-in-part.md)). Even with no fault, 5% of fresh reads beside large publishes saw a part of one, since each update
entered the totals by itself.

## Options

| option | result |
| --- | --- |
| Refuse every call that needs several updates. | An update holds about 80 to 400 entries, depending on their sizes, so callers could not tell what would be refused. Two keys in two topics would be, too. |
| Apply and log each update as it comes, and add a call to the totals once its last is saved. | The first plan. An unfinished call then counts in vectors, and travels in checkpoints and snapshots. A proof needs totals that cover a disk, so one dead publisher would keep every answer stale. Dropping its call needs a logged decision among the witnesses, which must also refuse a remainder that turns up late. It was not built. |
| Hold a call's updates before they are applied, and apply them together. | Chosen. No vector or disk ever has a part, so to the rest of the protocol a call is one update. An unfinished one is like updates behind a hole, which nodes already forget with no agreement. If the remainder turns up late, the call is applied whole, which an unknown outcome allows. |

The count of the updates that follow takes the place of a field that was always zero, so no frame grows. An adder's updates never have the flag, and cost two more comparisons on arrival.

## What the choice costs

A witness cannot save a part, so nothing may wait for room in the middle of a call. The publisher's window and the room for early updates both give way, and a call is bounded at 16,384 entries, which is under 0.5 MiB with its frames.
That is the most by which a node can pass its room, for each publisher. Larger calls were allowed before, and must now be published in parts.

A node also cannot serve repairs of a call that it has not applied. Until one witness has all of it, only the publisher can.

## What was easy to miss

- A publisher acknowledges one update at a time, and each later update says how many are unsaved. So word of saving can end within a call, though no disk does. The ledger rounds it up. `calls.needs_rounding_up` shows the torn read without that.
- With only a flag that says "goes on", a partial subscriber cannot tell whether an update of another topic ends the call. Hence the count.
- Repair gave a stream up after 2 s with nothing applied. A call that takes longer to cross would have begun again for ever, so each part that arrives in turn counts as progress.
- A publisher that takes updates fills its own holes from its window, in a loop that ran until the next update was applied. With a part of a call it never ended, which the first run of the tests showed.
- The thread that serves sums added 512 KiB in a turn, and answered reads between turns. It was also handed updates in lots of 1 MiB. Both now end between calls.

`model/calls.pml` searches one call of three updates under loss, repair, snapshots and the publisher's death, for a full subscriber and three kinds of partial one. The largest search has 138,618 states. It has no failing disks,
which `witnesses.pml` covers with a whole call in place of an update.

With the count left out of the updates, as before, the simulator's new check failed on 7 of 200 ordinary seeds. With it, 3,600 fresh seeds passed, and so did 1,600 in which every replica made calls of up to 900 wide entries.

## Across shards

Shards share no log, so a call that spans them cannot be whole without a commit among them, and one shard that is down would then hold up the others. Such a call is an error. A caller who asks for parts gets each one's outcome,
and a shard that is down refuses only its own. Before, the whole call was refused then. Over HTTP mixed outcomes give 504, so that a client which ignores the parts does not count the saved ones twice.

## An observer

`on_applied` is still called for each update, on the thread that merges. A read from inside it sees the call so far, and `AppliedUpdate::goes_on` says so. No other thread can.
