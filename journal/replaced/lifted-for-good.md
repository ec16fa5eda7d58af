# A proof remembers what rules have lifted

**Replaced** by [bans as leases](../bans-as-leases.md).

## The problem

Since release 0.9.1 the routes follow from [stored proofs](stored-proofs.md), orders and the present rules. But the manual also says that a ban which rules
have lifted needs a new flood, and that depends on earlier rules. The outside check of that release, run by a model, found sixteen bugs. Most had one of three roots.

| root | bugs |
| --- | --- |
| Four places remembered a lifted ban, each in its own way: an entry's erasure in `WantedBans`, two kinds of ended wish, and a list of what might still be dropped. Any later write replaced the memory, and none could name a part of a ban. | 6243, 6421, 6424, 6427, 6428, 6430 |
| Flowspec rules were copied from one proof into another, and were judged only with the whole proof. | 6422, 6423, 6432 |
| A proof lacked a fact that later rules ask about, or the fact was not used. | 6425, 6426, 6429, 6431, 6436 |

## Options

| option | result |
| --- | --- |
| Keep the earlier rules, and judge each proof by all of them | Not built. An actor that was away lacks the rules that it missed, and rules can be large. |
| Give an ended wish a later stamp | Not built. A cut-off actor's next write is later still. |
| One record of lifts for each victim | Not built. A higher limit lifts a victim's small flood and keeps its large one. |
| Lifts in each wish, which copies join | Chosen. |

## The design

A lift names all of a wish, the bans or only the drops for one prefix, or one filter. It has a time, and holds until the flood is seen after that. Copies of a wish
keep the later time of each lift and the later lapse, whatever their stamps, so no write and no old file undoes either. The plan works out what the present rules
leave out, whether for a limit, a response, `allow` or a linger, and one function notes it.

An actor notes lifts in the wishes of its own run at once. The leader notes them in the others' when nobody dissents and it hears most of the actors. With fewer, its rules
must have changed during its run, either in the last 3 s or with the witnesses answering now, since those pass applied rules on. In the second case the unheard actors must be silent as publishers too (bug 6602).

A wish has only the filters of its own flood, each with its last time and its highest rate. The plan joins those of all floods, and widens them where they are too many.

The seeded test now also draws limits on kinds, `linger_ms`, `confirm_ms`, returns to earlier rules, and one or two dead or cut-off actors. On the code of 0.9.1 it fails at seed 6.
Sums and announced lengths have only scripted tests, in tests/unit/service/changed_rules_test.cpp.

## Wrong guesses

The first plan trusted any actor whose rules had ever changed. One that is cut off, and misses a longer linger, would then end everyone's ban.

It also had unbans write lifts. But an actor may learn of new rules before an earlier unban, so exemptions stay a pure function of the orders. An exemption now records that it lifted a diversion, and a wider one is divided at its edges.
At first every wider diversion was divided, which was bug 6601. Now it must have the same response, or be for the flood whose diversion was lifted.

## The cost

The board has version 6, which 0.9.1 refuses. A lifted wish stays on the board until its first end. A filter that a later flood does not show ends a linger after its own flood, and no longer with the later one.

Three cases remain in which a lifted ban can return. An actor proved the flood while it was cut off, and also missed both changes. A lone actor was started on the lifting rules. Or some actor dissented all the while, and the wish's own run is gone.

A proof of 0.9.1 has only a digest of its `match`, so a wider match still lifts that one.
