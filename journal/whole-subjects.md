# Whole subjects

## The problem

A host under a limit has no key, so reports name it by a 47-bit digest, with its label beside that. Every table after the meter used the digest alone. An attacker who knows a group's name finds two addresses with one digest in seconds, and can then have the wrong one banned or policed (bugs 16514 and 16501).

## Options

Only the last was built.

| option | judgment |
| --- | --- |
| Key the digest with the cluster's key. | That key is changed one node at a time. Meanwhile two meters would give one host two subjects. It would have two alerts, each ended by the other meter's lists, and two rules would each drop their share of its packets. |
| Key it with the cluster's name. | An operator may choose a name that anyone can guess. |
| A digest of 63 bits | A pair takes about 2^32 hashes, which is minutes. |
| A digest of 128 bits | `Subject` is a public type, and each host in a list would take about 10 bytes more. |
| Keep everything under the digest and the target together. | Chosen. Reports carry both already. |

So a shared digest does no harm, and needs no key. `WholeSubject` can be made from a bare `Subject` only for a key or a sum, which it asserts.

## Lists

A long list comes in parts, and each part covers a range of digests. A cut may fall between two hosts with one digest, and the later part then seems to prove the earlier host calm. So a part proves nothing of a host that it lacks, if that host has the part's first digest. Such an alert ends with the first list that is cut elsewhere.

## What it cost

The keys of these tables grew from 8 bytes to 32, and so did the subject of each piece of samples. A flag's slot takes 48 bytes in place of 24. The time to flag a carpet was not measured for this change alone.

## Other hashes of addresses

| where | an attacker's collision |
| --- | --- |
| A meter's buckets, and an ingress's sieve and index | They are seeded from the cluster's key, and from a random number of each run. The index compares whole targets. |
| `TargetAdder`'s cache | It has no seed, but compares whole targets, so a collision costs one place in its queue. |
| The names of keys, and the ids of limits | Only the operator chooses their input. |
| `RouterCounter::half_of` and `SamplingScale::flows_like` | They use `Address::hash`, which has no key and can be inverted. A collision changes which of two samples is rounded up, or how many draws a flow is weighed as. |
