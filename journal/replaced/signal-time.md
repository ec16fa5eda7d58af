# Placing signals in time

The anchors were replaced by [one common clock](../common-clock.md).

## The problem

A meter must put the ticks of all ingresses on one timeline, to about a millisecond. It must be useful one window after
it starts, and a recording must raise nothing at a meter that has just restarted.

| Option | Verdict |
| --- | --- |
| 0.3.0's way: the least delay seen from each publisher in the last seconds | A new meter takes whatever comes first for the present, be it a backlog or a recording. |
| The switch's stamp | It is not signed, and it dates the arrival at the switch, which a full uplink delays by 150 ms. |
| **The publisher signs its estimate of two switches' clocks** | Built. One field gives both the time and the age of a frame. |

Each node estimates a switch's clock from the middle of its quickest recent Hello. The meter keeps one offset for each
ingress, which follows the anchors slowly, so that consecutive ticks still meet. Whatever overlap remains is clipped.

A deaf replica gets no new estimate, and at the allowed drift it would slide into the past by a millisecond a second
until its signals were too old to count. So it signs the *latest* time that the clock can show. A meter never places a
tick after its arrival, so such a replica is in effect placed by arrival.

## A second after the traffic

We first split the second evenly: a meter took no tick that began over 450 ms ago, and no older rate started an alert.
That lost floods whose ticks came 400 to 500 ms late, which 0.3.0 flagged. Only long ticks can hide old traffic, so the
rule is now 650 ms from a tick's end, and no tick longer than 300 ms. An ingress whose ticks are dropped for this counts
as silent.
