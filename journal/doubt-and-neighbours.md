# Doubt about a host never counts against its neighbours

## Problem

With `ban_prefixes`, a spread flood was whatever was left once the hosts that seemed over the limit at that moment had been set apart. A host stops seeming so by chance, when its burst has passed, or when the actor looks late.
Its flood was then added to its neighbours' usual traffic, and the whole prefix was blackholed (bugs 4701, 4702 and 4740).

## Options

| option | what is wrong with it |
| --- | --- |
| Always leave out the busiest host. | Two hosts at 0.7 of the limit each are never banned, and two victims still ban their neighbours. |
| Count no host for more than the second busiest. | One busy neighbour is enough to bring a burst back in. |
| Count only hosts that were under the limit at every moment. | A flood that sweeps a prefix is over it at each host for a moment, and so is every sparse sample. |
| Judge each span of a host's traffic by what came around it. | Chosen. |

The first three were rejected on paper, against the existing tests' traffic.

## Choice

`Spread` leaves out three things.

- A span that may be the start of a flood. It counts once the host's traffic from then until now is surely under the limit, by the same bound that proves a ban.
- All traffic of a host that has had a burst which may have passed its allowance.
- The smaller bursts of the four hosts that have most of them. Bursts on more hosts are a sweep. While an ingress does not answer, all traffic counts as bursts.

Bursts are found by the times of arrival, since a span that an exporter may have held says too little. The first version looked for them only at the limit, and banned bystanders in 11 of 240 random scenes,
because round trips stretch a short burst until it seems to be under the limit. So whatever passes half of the limit for up to two periods is a burst too. With 1.25 periods, one scene in 960 still failed.

Addresses that are too light to be named count only while the named ones are light too.
Once a flood is proved, estimates keep it going, or its end would be declared while its newest samples were still in doubt.

## Cost

A flood that needs its four busiest hosts, each at over half of the limit, is banned after two periods. A sampled one whose hosts are each near the limit takes longer still. Bursts that take turns on up to four hosts, each under its allowance, ban nothing.
