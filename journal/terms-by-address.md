# An address's terms come from one place

## Problem

The outside checks of release 0.9.0 found twenty bugs in which an address had the wrong limit, window or response. Three parts of an actor each worked those out in their own way.
The inquiry asked about the tracked prefix, the list of wanted bans asked by the name of the rule in the alert, and the plan guessed the rule from the figures in a wish. Where they disagreed, the victim got a blackhole.

## Options

| option | what is wrong with it |
| --- | --- |
| Put the rule's name into each wish. | A renamed group still loses its terms, and the response still depends on which limit was passed. |
| Compile all settings into one table of disjoint ranges. | The indexes by longest prefix give the same answers already. Only the limits for hosts and kinds combine several groups. |
| Ask by address everywhere, and resolve only those limits into ranges. | Chosen. |

None of the rejected options was built.

## Choice

`BanRules` answers by address alone. `own_terms` gives a host its limit and says whether it gets filters, before any traffic is weighed. `measures_for` gives a victim its bans.
`TargetRules::resolve` works out the limits for hosts and kinds of every range, with the windows and lengths that other groups give, and one digest covers the result.

A wide victim whose groups differ is divided, so that each address gets its own response. Refusing would leave the flood unanswered, and the mildest response for all would divert customers who never asked for that.

Two groups may name one prefix with different `alert_only` or `ban_prefixes`. The first plan was to refuse such rules, but a node would then fail to start on rules that it had stored. So the milder group decides.

A host's own figure used to be struck out of its prefix's limit after the proof. It now replaces that figure before the proof. The choice of filters, the end of a flood and published counts then need no cases of their own.

## Cost

A group's `flowspec` now holds for all its addresses, and not only under its own limits. A divided ban takes more routes: up to one for each bit between the victim and the group inside it.
Each window that a group gives to a limit for hosts or kinds counts toward the 128 pairs that a file may have.

`BanRules.RandomGroupsGiveEachAddressWhatTheManualSays` holds random nested groups, under two sets of names and orders, against a plain model of each address.
