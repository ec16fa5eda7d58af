# Coding entries

A subscriber takes 40 million entries a second, so each bit of an entry is 40 Mbit/s and each nanosecond is 0.04 core.
Figures are from `merge_benchmark` on `kestrel-sample`, on one core.

| coding | bits an entry | frames a tick | ns to decode and add on arrival |
| --- | --- | --- | --- |
| Two groups, light and heavy, of fixed-width records with the gap between keys (29ca090) | 31.8 | 3.81 | 6.9 |
| Any number of groups, chosen by exact cost; Elias-Fano keys; AVX-512 decoder (7cd4064) | 30.3 | 3.61 | 4.3 |

We expected the first merge to be bound by memory, and the profile gave 3 of its 7 ns to the scalar decoder. Elias-Fano
was chosen as much for speed as for size. It needs no running sum of gaps, so eight records decode independently, and a
group's size follows from its count alone, so the coder can try every cut. Where there is no AVX-512 a plain decoder gives
the same result.

## How far the floor is

The same program estimates the entropy: 12.1 bits for a key, for a coder that does not know which keys are popular, and
14.7 for the two counts. That is 26.8 bits, or 1,070 Mbit/s before headers. We are 13% above it. Most of the rest is in the
counts, and would need a Huffman or range coder, which does not decode eight at a time.

Ranking keys by popularity could save some of the 12 bits, at the price of a dictionary that all nodes must agree on. Even
free keys would leave 590 Mbit/s.

## What 300 Mbit/s would cost

It is 7.5 bits an entry, half of what the counts alone hold. So it cannot be had with exact totals for every key every
10 ms. One of those has to go: subscribe each replica to a fifth of the topics, or round the counts, or send cold keys
less often and give up their freshness.
