# Loading the prefix list

**Problem.** A restarted replica has 1 s to serve with 2 million prefixes, and a local cluster starts hundreds at once. Each
one loads the list before it can do anything else.

Times are for one core, a warm page cache and a generated list that is 85% IPv4. They include the digest.

| form | 2 million | 20 million |
| --- | --- | --- |
| Text, shuffled | 462 ms | 5.4 s |
| Text, sorted | 278 ms | 2.7 s |
| Packed | 33 ms | 359 ms |

**A wrong guess.** I expected sorted text to load in about 100 ms, and planned no second format. At 278 ms, 100 replicas that restart
together on 32 cores would spend nearly the whole second parsing. The profile was flat (the top three were 11% in the prefix parser,
10% in splitting columns and 9% in `inet_pton`), so a hand-written address parser would have bought little. The packed form is the
two sorted arrays as they lie in memory, with a checksum.

**Not mapped.** Mapping the packed file would share its 20 MB among a machine's replicas. But `cp` over a mapped file changes what keys
mean under a running process, or kills it with SIGBUS. Each replica reads its own copy.

**Sorting.** `std::stable_sort` took 504 ms on the shuffled list and 289 ms on a sorted one with two lines appended; `std::sort` took
462 and 427 ms. Text is parsed only once for a cluster, so I kept `std::sort`, which needs no buffer and draws no deprecation warning
from Clang with this libstdc++.

**Ignoring later columns has a trap.** `10.0.0.0 255.0.0.0` would silently track one host, and `10.0.0.0/8, 11.0.0.0/8` only the first
prefix. So the second column is looked at, and such lines are refused. For the same reason a lone CR ends a line. And `gzread` reports
a truncated file as an ordinary end, so `gzerror` is asked after every read.
