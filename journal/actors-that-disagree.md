# Actors with different rules, and scripts on different hosts

## An actor returns with old rules

Each actor made its plan from the shared board and its own rules. One that had missed a reload banned by the old limit, and the others
followed its wishes. It also announced a route for an allowed address, which the others left out of `bans` and of `unban --all`.

| option | why not |
| --- | --- |
| The newest rules win | Nothing dates a file reliably, and a copy made by hand is newer than the one that it outdates. |
| The majority wins | Two actors can return with old rules. |
| Actors object to bans that they hear of | The old actor has announced its route before the objection comes. |
| A wish carries the digest of its rules | An actor that returns with the new rules would not count lingering bans, and would lift them. An old actor's wish would also count as soon as that actor reloaded. |

Two things were built, and each covers what the other cannot.

- A wish carries the allowance that it was proved to pass. An actor counts it only if that is no smaller than its own, or the rate was over
  twice its limit. So an old actor's wish counts for nothing after that actor has died or reloaded. It also means that raising a limit lifts the bans which
  only the old limit justified.
- Actors exchange a digest of their rules and prefixes. While two differ, each sends the bans that it upholds, and the plan has those that all
  do. The old actor therefore announces nothing first. Actors that agree send no such list.

The price is that an actor with a higher old limit, or with no actions, holds bans back until it is reloaded. `status` names it.
An old actor that can reach no other still acts alone.

## Silence is no objection

A ban that is missing from an actor's list may be forbidden by its rules, or unknown to it. The history checker caught the second case taken
for the first. All actors had lost their folders, differed for a moment in the version of the prefixes, and had judged each other's empty
boards. The first to read the register then listed six confirmed bans as suspended, and called the list fresh.

| option | why not |
| --- | --- |
| Actors list what they forbid | A new ban would be announced before the objection comes. |
| No actor acts while any order is unjudged | A stream of orders could keep it from renewing routes. |

An actor now acts only once the dissenters have judged the orders with which it caught up. For later orders, only unbans and fresh lists wait.

## An unread prefix is not an untracked one

With several shards, an actor starts before it has read every shard's changes of prefixes, so that a dead shard stops no ban in the others.
Release 0.7.0 had it uphold the bans by hand that only its table spoke against. Reading the code showed what that left:

- It objected to a flood's ban on an added prefix, so all actors lifted it. If all lacked the prefix, they ended the wish for good.
- It refused a ban by hand there, and the refusal was remembered for that request. Out of touch, it answered an unban with "not banned".
- It took Flowspec and `ban_prefixes` from a wider prefix's group.
- It held back the unban script for a retired prefix. Its cached table had the others' digest, so they never told it what they upheld.

| option | why not |
| --- | --- |
| It does nothing until it has read all | If all actors restart while a shard is down, no flood is banned in any shard. |
| It takes every prefix to be tracked | Alone, it would announce an old ban on a retired prefix, against P11. |
| It leaves floods' bans undecided too, and no more | As leader it would run no script for them, and its own router would lose their routes. |

An actor now says whether it has read the prefixes, and two that differ in that exchange their lists as if their rules differed. Where only its table
speaks against a ban, the one that has not read takes the word of one that has. It keeps that word when the other dies, or a rolling restart
would withdraw the route. With nobody to ask, the ban is undecided: upheld, but neither announced nor lifted. An order to ban goes to the next actor.

So if no living actor has read the shard, the unban script for a retired prefix still waits. That is deliberate, since the unread changes may
have added the prefix again, or its halves. The route is not announced meanwhile, and `status` reports the overdue unban.

## The host that banned unbans

A script such as `ip route add` acts on its own host, and one that calls a router's API acts on something shared. The record of a script
knew only the second kind.

| option | why not |
| --- | --- |
| Only the host that banned ever unbans | A dead host leaves a shared ban in force for good. |
| One record for each host | It loses the order of runs between hosts, which a shared target needs after a partition. |

The record's version vector already had each host's last run. Its lowest bit now says that the host's ban is still in force, so the file has no
new field. That host runs the unban, even if it is no longer an actor. If it has been away for 3.5 s, the leader runs one, and the host runs its own when
it returns. Two tests had demanded that no absence repeats a script. They now demand one ban and one unban on the host that banned, and at most
one unban elsewhere.

Exactly one run cannot be had while actors are cut off from each other, unless one side gives up banning. Each side still runs the script.

## Orders

A `request` was matched against every unban on the board, so one ticket number for two addresses did nothing the second time. Orders are
now always carried out, since doing one twice changes nothing. The text only turns the 404 of a repeated unban into 200.

## Who gets a route at the cap

The oldest bans had the routes, so a flood waited for twenty lingering ones. Ranking by the last moment over the limit was rejected: a
blackhole hides its flood, so two hidden floods would evict each other as fast as they can be proved. The order is bans by hand, floods
seen in the last 5 s, and the rest, each by its size when it was proved. Hidden floods beyond the cap still take turns, but 5 s apart.

## What could not be deleted

The backup of bans in the cluster was meant to go. Releases 0.2.0 and 0.3.0 kept their bans only there, so its reader has to stay. Without the
writer, the reader would revive lifted bans once every actor had lost its disk. This work made `src/detector` about 700 lines longer.

## A ban that was lifted under load

One run of `test_unread_keys` on an overloaded machine logged an unban and three bans, and 13 later runs passed. No actor restarts in that test, so the rule for unread prefixes does not apply.
A pause of the test's flood that outlasted its linger of 1.5 s would explain it, but the run kept neither the flood's longest pause nor the nodes' logs. 
Two experiments on real processes looked for a fault that lifts a ban under a steady flood, each with that linger and for 3 s:

| what stood still | the ban |
| --- | --- |
| The ingress, the other actor, both, the switches, or all of these, each with and without an accepted loss | Stood in all ten runs. |
| Only the thread that reads the one ingress's input | Was lifted and made again, as in the failed run. |

So an overloaded host can give that log by starving either the flood's sender or its reader for longer than the linger. Which of the two it was is unknown. Neither has a fix in the actors: nothing then proves
that the flood goes on, and the stall may last for ever, so to keep the ban would be to ban without proof. The linger is the operator's stated patience for that, and the promises now list it as an assumption.

The second experiment did show a bug: `status` called detection full throughout. A replica whose inputs are further behind than any rate can use now says in its signals that it omits counts.
