# What cold memory costs a tick

This goes on from [fixed-cost-of-a-tick](fixed-cost-of-a-tick.md), which found no gain in huge pages or in prefetching.

## The problem

In `kestrel`, a replica's fast thread took about 220 µs a tick, and 135 of them in its own code. Sorting, choosing and coding explain 45. Of the rest, no function had over 4, and an empty one had 0.6.

One tick was stepped through with `ptrace`, under a slowed clock. It ran 495,000 instructions, from 1,950 cache lines on 140 pages. It touched about 90 pages of data, and 420 lines that lay apart from the last one.
A small program then timed such misses. Each of 48 processes on three cores woke every 10 ms, and followed 128 pointers.

| where the lines lie | ns for each |
| --- | --- |
| In 8 MiB of small pages | 460 to 500 |
| In 1 MiB of small pages | 350 to 390 |
| In one huge page | 190 to 205 |
| In 32 KiB | 160 to 170 |
| Prefetched first, in small pages and in a huge one | 47 to 54, and 20 to 24 |

So we expected prefetching to save 35 µs or more. It did not.

## What was tried

The 400 replicas of one run, with equal loads, were dealt among the variants. Two groups with the same build differed by 1.4 µs. These are single runs of a clang build, on 32 cores of family 26 with no other work.

| change | µs a tick gained on the fast thread | kept |
| --- | --- | --- |
| Prefetching the 496 lines of all the tick's objects, as the thread wakes | 7 in one run, and 4 in another. The prefetches themselves took 6. | no |
| That, with the stack, the tables of virtual functions and the outbox | 4 to 6 | no |
| Prefetching every line of code that the trace had | 1 | no |
| Prefetching one line of each of its pages | 3.5, or 9 with the objects | no |
| The C library's heap in huge pages | 0 | no |
| **The program's code in huge pages** | **10,** and 3 on the other threads | yes |
| That, with both heaps in huge pages | 13, or 16 with the next row | the real-time heap |
| That code, with the cipher and the C++ runtime linked statically | 9 | no |
| No address randomisation | 12 | no |

The objects' list would have needed a line in twenty classes, for one part in a hundred of the cluster. The list of code was an oracle, so a real one would gain less still.

## The choice

The linker starts the program's code on a huge page, an empty section ends it on one, and the program asks the kernel to map the file so. All nodes on a host share those pages. We do not know how the earlier trial mapped its code. A private copy would lose that sharing in the caches, and so hide the gain.
Our own first try gained nothing either, because the code shared its first and last huge page with other segments. `FilePmdMapped` in `/proc/meminfo` showed that.

The price is nine of the 28 random bits of the program's address, and a few MiB of zeros in its file. A kernel or a file system with no huge pages for files ignores the request. A program that embeds the library gets none of this.
