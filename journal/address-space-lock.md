# The fast thread and the lock on the address space

## The problem

On a full machine, single replicas of `kestrel` flagged nothing for about a second, against P8. We sampled the kernel stacks of all real-time threads ten times a second. A stuck fast thread was in `mmap`.
Its replica's first thread had lost its core inside `mprotect`, while it held the process's lock on the address space. Both were allocating. With [one owner](one-owner.md), a backlog of updates grows the fast thread's heap.

| option | verdict |
| --- | --- |
| A large `M_TOP_PAD` | It would change the allocator of every program that embeds the library. |
| **32 MiB left free in the fast thread's heap at its start** | Built, as `HeapReserve`. Its test fails without it. |
| **A first write to each `Pages` where it is made** | Built, since the first fault in a mapping takes the same lock. It has no test, and was not measured apart. |

These are runs of 10 s, beside 64 busy loops.

| | cores | samples waiting for the address space, of about 55,000 | missed floods |
| --- | --- | --- | --- |
| Before | 18 | 29 | 6 |
| After | 18 | 0 | 0, but the run was much less overloaded |
| After | 13 | 0 | Our time limit ended the run before its verdict. |

The later runs also had the end of [the livelock](one-owner.md#a-livelock).

## What is left

- A backlog of over 32 MiB still grows the heap. Before Linux 6.4, every page fault takes the lock.
- The program allows four arenas, so its fast thread may share one, and that arena's lock, with an ordinary thread. The benchmark sets no such limit.
