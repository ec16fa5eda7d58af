# A ban is a lease

## The problem

In release 0.9.2 actors [stored proofs](replaced/stored-proofs.md), and judged them again under each new set of rules. A proof therefore had to carry every fact that any later rule might ask about, and to
[remember what rules had lifted](replaced/lifted-for-good.md). The board's record had 29 fields, and eleven bugs stayed open, of three kinds.

| kind | bugs |
| --- | --- |
| The prefix to ban was inferred from 90% of the traffic. With flow records that was late, or took in neighbours: 13 of 16 prefixes were banned whole. | 7022, 7101 |
| A ban lapsed whenever nothing renewed it: its ingress was away, its limit had a new id, or packets hid its counts. | 4004, 4005, 4011, 7070, 7071 |
| A grace of 3 s covered restarts, and so made other bans end late. | 3037, 6704 |

## The design

The rules are asked once, and the answer is a lease: a route, the time of its proof, and an end. A reading over the limit issues a later one that rests on the same proof, so an unban voids both.
One run of an actor renews under one key, and only with a lease that begins and ends no earlier. That makes the union of all leases small. The operator says whether a host or a tracked prefix is the victim.

The hard part was that the linger runs only while the flood's ingresses are heard.

| option | result |
| --- | --- |
| An actor that cannot hear prolongs the lease. | Not built. One cut-off actor would bring back, by the union, every ban that the others had seen end. |
| Each actor counts heard time for each lease, and writes its end. | Not built. A restart loses the count, so a rolling restart would add up to ten minutes to every long ban. Sharing the counts rewrites 4,096 leases all the time. |
| The linger begins anew whenever an ingress returns. | Not built. One lost second would add a whole linger. |
| Each actor writes *spells*: from when to when it heard all ingresses but these. | Chosen. |

Spells merge by union too, and a lease's end is a function of the lease and the spells. So one actor that hears is enough, a cut-off actor's leases have run out as soon as it has the others' spells, and the time in which all actors
were down does not count. Spells are written twice a second, and only while there are leases. An actor's spell never passes its last look at an attack, or a lease that it has yet to write, so being behind cannot end a ban either.

A prefix is proved by the sums of the ingresses' samples, and not by the meter's sums. It is the same traffic, but the meter's sums carry no variance, and under sFlow would prove a flood from noise.

## Wrong guesses

- I first let any actor's proof start a lease. An old test showed that an actor which returns with a lower limit then bans a host for a whole linger, as no rule takes a lease back. While actors' rules differ, each must now have proved the flood.
- A reading first said that its flood goes on, as a proof does. Nothing took that back, so a burst of 10 ms held a ban with a linger of 2 s for over 2.5 s. A reading now only moves the end.
- A lease for each victim of a diversion would have needed the old code that shared the board among victims. One lease for each route needs none.

## The cost

- A raised limit, a shorter linger or a new response no longer changes a ban that stands. An unban does.
- A ban that `allow` has lifted returns if the entry goes before the lease ends.
- A host whose bursts are flagged more often than once a linger stays banned, once it has been proved.
- The loss of an ingress holds the bans of its floods for ten more minutes.
- A wider diversion waits for the exemption of a diversion inside it, where it used to be divided.
- Actors that choose different Flowspec rules for one flood get them all, which may be more than four.
- While one `apply` changes rules and prefixes, a ban whose prefix is retired and taken back is out of force for that moment.
