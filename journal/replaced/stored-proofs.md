# Actors store proofs, and derive bans

**Replaced** by [bans as leases](../bans-as-leases.md).

## The problem

In release 0.9.0 the board held conclusions: "ban this prefix", with one set of figures. The victim of a diversion, the other limits that it
had passed and the time of its next report stayed in the memory of the actor that had proved it. So new rules did one thing to a ban while that
process lived, and another after a restart. The outside check of bans, run by a model, found twenty bugs of this kind. Lifted bans came back, and bans in force vanished.

## Options

| option | result |
| --- | --- |
| Rebuild an actor's memory from the board at a start | Not built. The board lacked the facts, and a dead actor's wishes would still have nobody to convert them. |
| One proof for each unit and kind of a victim | Not enough. A smaller later flood would erase a larger one, which a raised limit should still uphold. |
| One record for each Flowspec rule | Not built. It would multiply the records, and the rules only need a time each. |
| A few proofs for each victim and each run of an actor | Chosen. |

## The design

A wish names the victim, or a sum's prefixes, with the figures that were proved. `BanRules::judge` turns it into bans under the present rules, and
only the plan acts on that. An actor keeps up to eight proofs for a victim, and drops one as soon as a later one is as large. Each run writes under
names of its own, so a restart overwrites nothing.

The leader tends the wishes whose runs are gone: it marks them as lingering, and lets them last for a longer `linger_ms`. Under agreed rules it also
notes in a wish that it has led to a diversion, after which no rules make it drop. A wish that agreed rules refuse is ended for good. [Lifts](lifted-for-good.md) have since replaced both.

An exemption of a host voids a proof that was lifted as a drop, whatever the response is later. It does not void a diversion around the host, since an operator who lifts a blackhole does not mean to stop the scrubbing.

A seeded test draws nested groups, limits, floods, orders, new rules and restarts, and holds all three actors' routes against a model of about a hundred
lines. It is in tests/unit/service/seeded_bans_test.cpp, and 300 fresh seeds passed. Its floods are convictions of single hosts, so it does not cover proving, sums or spread floods.

## Wrong guesses

A proof's volume was first rewritten only when it had doubled, to spare the board. It is now always exact, and travels with the next renewal.
New victims first waited behind the renewals of 4,096 others, which an existing test caught. They now go first.

## The cost

A victim that passes two limits has two records at each actor. A flood that goes on is written once a second, or less often past a hundred floods, where it was written after an eighth of `linger_ms`.
Figures within a quarter of each other count as equal, so a limit that is raised to just below an earlier flood's rate may still lift its ban.

Wishes of 0.9.0 stay in force until their ends. Its diversions name no victim, so they are judged only by whether a group still has their response.
