# Responses for each customer

In a trial, a carpet of 7 Gbit/s over a /20 gave no route and ran no script, and the next hop and communities were the same for everybody. A diversion must cover addresses with no proved flood, which P11 forbids for a ban.

| question | chosen | set aside, on paper |
| --- | --- | --- |
| Does a response drop? | It does unless it has its own next hop and no `:666`. `drops` overrides that. Only one that diverts may be widened, or be used for a sum. | A required key is safer, but refuses the file that operators wrote unasked. Trusting every named response would let `announce_length_v4` blackhole a /24 for one victim. |
| What is the target of a diversion? | Each announced prefix. The docket maps victims and sums to those. | The victim, with a wider route. Every output and order would then need to know which routes belong to which ban, and two victims would share one. |
| Who knows a ban's response? | A diversion carries its name, and that it diverts. What drops is looked up in each actor's rules. | The name alone. Editing `scrub` into a blackhole would then drop every /24 that was diverted by hand. |
| Which prefixes does a sum divert? | All of the group's | Those with traffic. It saves routes, but a carpet that moves would be let in again and again, and `check` could not count the routes. |
| When? | On the same proof as a ban | On the alert. A burst of 20 ms would reroute a customer. |
| What is the script told? | `ban`, with `diverts` in its JSON, as a Flowspec rule is | A verb of its own protects an old script that drops what it is given. But a prefix has one record of what was told, and a change from one verb to the other would need two. |

Taking the longest matching prefix for `response` differs from `flowspec`, which goes with the rule that flagged. A group that sets only a sum and a response has its hosts flagged by the default rule, and would otherwise never have been asked.

The orders had room for fields of later releases, which older ones pass on unread. I did not use it: an older release would have enforced a diversion as a blackhole. The orders have version 2 and the file of bans version 4, so it refuses them.

## The destination port

The ladder of rules had five rungs, and has seven. A rule names the destination port only where it cannot name the source port, so reflections keep their one rule while the attacker changes ports.
A SYN flood to port 80 now leaves the victim's other services reachable. An attacker who moves on costs another proof for each port, and after four rules the whole protocol.
