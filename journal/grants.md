# An actor that is cut off starts no ban

## The problem

An actor that reached nobody banned a host whose unban had been confirmed (bug 4012). It holds the same bytes whether or not the unban was given, so the bug was first
filed as having no fix. It has one if an actor that cannot know refuses.

## The first design, and what the model did to it

The plan was a lease: an actor starts bans only under a short grant from two witnesses or from most actors, and an unban is confirmed when every actor has it, or one grant
after both kinds of quorum have it. `model/grants.pml` was written before the code, and broke both halves of that.

| rule for confirming | the search | the run that it finds |
| --- | --- | --- |
| One grant after both quorums have the unban | `needs_every_actor` | The actor that is cut off began the ban earlier. It needs no grant to keep it, and an unban is nearly always of a ban that stands. |
| Every actor has it | `needs_register` | An actor restarts with an empty folder, and catches up from witnesses that never had the unban. |
| Every actor and the witnesses have said so once | `needs_second_round` | An actor says so, loses its folder, and catches up from another that gets the unban a moment later. |
| Each says so twice, in any life | `needs_same_life` | The same, with two restarts. |

The first row leaves two ways.

| option | verdict |
| --- | --- |
| An actor without a grant also withdraws the bans that it has | A quorum and a wait could then confirm. But witnesses and actors usually share three hosts, so losing two would lift every ban during its flood, those by hand too. Its unban script could also undo a ban that the others still want. Not built. |
| It keeps them, and only its own word confirms an unban | Chosen. With an actor down, an unban takes effect at the others and is answered with 504 and that actor's name. |

## What was built

- **A grant is a recent answer** (`bans/grant.hpp`). Every answer already brings its sender's orders, so a grantor cannot renew an actor that lacks them, and needs no state or timer. It lasts 3 s from the question. Actors' messages echo the time of the last one that they heard, so it works with one direction open and is not stretched by a pause.
- **Most actors** includes the asker, for any number of them. The plan had witnesses alone grant to fewer than three. That is needless: a sole actor takes every unban itself, and each of two needs the other.
- **The roll call** (`bans/roll_call.hpp`) has the two rounds of the table. The second costs one round trip between actors.
- **A starting actor enforces no ban until it has caught up,** from the witnesses or from an actor that has, by a message that answers this life. Before, any message with orders would do (`needs_life_of_question`).
- An unban of a prefix that no reachable actor bans is taken while another actor is silent, since that one may ban it.

So the grant is not what makes a confirmed unban hold. It bounds the harm of one that is not confirmed: 3 s after the witnesses and half of the actors have it, nobody starts that ban.

## What it costs

- No unban is confirmed while an actor is dead. The operator takes a host that stays dead out of `actors`.
- If every actor restarts while two witnesses of the first shard are down, nothing is banned until they return. The copies of the orders in the other shards served that case, and are deleted: no unban waited for them, so they proved nothing. To trust the folders once all actors have answered was weighed too. It bans an exempt host if all those folders are old, so it was left out.
- A region that is cut off gets no new bans. `ban_alone` turns that back, for an actor that has caught up once.

## Numbers

| search | states |
| --- | --- |
| Both properties in one search, three actors, one restart | 5,737,249, in 101 s on a busy machine |
| The grant alone, three actors | 109,478 |
| Confirming alone, three actors, two restarts, and everybody always has a grant | 77,107 |

The last two are what CI runs. The seeded test in `tests/unit/act/grant_test.cpp` failed once at first, by its own fault: it took an actor that was cut off at the first step to have been so for ever.

## Against a real router

`tests/history/site_record.py --most 1 --faults actor_away,reload,reload,reload --seconds 80` cuts an actor off from all but its router, and asks GoBGP which actors announce each host after its confirmed unban.

| program | orders confirmed | not confirmed | looks at the router that broke P11 |
| --- | --- | --- | --- |
| 0.9.2 | 104 | 3 | 45 of 3,506 |
| With the roll call | 66 | 18 | 0 of 1,595 |

The check passed 0.9.2 twice before that. The cuts were shorter than its slack, and then its unbans came within a second of their bans, so the cut-off actor seldom had the ban. It now also lifts bans from before the latest faults.

## What is left

The roll call asks the actors that the confirming one knows of. One that is taken out of `actors` while it is cut off, and is not dead, keeps its bans by hand until it is back.
