# Saying when detection is blind

## The problem

Release 0.2.0 could print "Nothing is wrong" while it could flag nothing. What it did report was a list of sentences, which
Prometheus could only count. Its rule for floods looked at a gauge, so a flood between two scrapes left no trace.

## One list of weaknesses

The part that knows a cause reports it: the publisher, the detector or an input. Each gives a constant word, a sentence, and
the most that a rate can lack because of it. The service adds those bounds to 1.15 times the limit. Any cause with no bound
makes the node blind. A new cause needs no change to the metrics or the rules.

A silent ingress was the hard case. Strictly, no rate is sure for a flood that enters only there. But then one dead replica
of 400 would page as blindness at the other 399. So it counts as a weakness that lacks nothing, and the sure rate is stated for
the ingresses that are seen.

A test that pauses each role in turn found one false cause. With both leaves gone, replicas said that the witnesses did not
acknowledge, since receipts come through the leaves. That is now `no_leaf`.

| lost | said in `/metrics` after, with 40 replicas | with 400 |
| --- | --- | --- |
| One ingress | 0.34 s | 0.26 s |
| Both switches | 0.21 s | 0.11 s |
| Two witnesses | 1.14 s | 1.14 s |
| Every aggregator | 1.58 s | 1.59 s |

These are single runs of `tests/cluster/measure_operations.py`, with no traffic.

## A series for each flood

A counter of started alerts would fire the rule but not name the prefix, and a counter for each prefix would be missed by
`increase` the first time that it appeared. So each alert has a gauge that stays for five minutes after it ends, and the rule fires
on its presence. An attacker chooses how many prefixes are attacked, so a node keeps only the 100 largest. They are chosen as
alerts start and end, because searching all alerts at each report would hold up merging.

The price is that `/metrics`, which needs no token, names attacked prefixes.
