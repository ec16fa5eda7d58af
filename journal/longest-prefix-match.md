# Longest-prefix match by a batched search of ranges

**Problem.** Parsing, matching and adding get 100 ns a packet together, for IPv4 and IPv6, against a full routing table
(901,899 and 160,147 prefixes, half of them nested). Hundreds of replicas may share a machine, and an operator's list may be
mostly host routes, so memory and build time count too.

All times are for one core of a shared 32-core Xeon virtual machine, with every prefix equally likely.

| option | IPv4 | IPv6 | |
| --- | --- | --- | --- |
| An exact search for each length, longest first | 604 ns | not timed | Kept as `PrefixTable::longest_match`, and as a check in tests. |
| `std::upper_bound` over the sorted starts | 160 ns | not timed | Only the search, with no key fetched. Already over budget. |
| Disjoint ranges, an index on the top 18 bits, one address at a time | 56 ns | 137 ns | Enough for IPv4 only. |
| The same, 32 addresses in step, with no branch on the data | 22 ns | 41 ns | Chosen. 14.6 MB, built in 35 ms. |
| A direct table of 2^24 entries | not built | | 64 MiB in each process, and no answer for IPv6. |
| A bitmap trie with 6-bit strides | not built | | I estimated 400 bytes for each sparse /128, against 40 for ranges. |

**Why.** The cost is waiting for memory and for mispredicted branches, not the number of steps. A batch overlaps the waits, so the
plainest structure is fast enough, and one template serves both families. It is built in one pass over the sorted list. That
makes a rebuild for every change affordable (70 ms for 2 million prefixes), so the table is immutable and needs no locks.

**Where it is weak.** The index helps only when prefixes differ in their top bits. Two million random /128s inside one /48 share one
slice, so a lookup takes 22 steps through 81 MB, and the whole path falls to 5.1 million packets a second. A B-tree layout of the
range starts is the next thing to try.
