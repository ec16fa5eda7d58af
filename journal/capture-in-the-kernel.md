# Capturing and dropping with a program in the kernel

## The problem

One ring served a port, so all of its queues took one lock, and a router with four queues lost 40 to 55% of its forwarding. A ring also cannot drop.
The targets were 11% lost, and 10 million packets a second for a reader's core, with random destinations in 600,000 prefixes.

## Where the program runs

The plan was XDP wherever it loads. That guess was wrong for the only ports at hand. These are empty programs on a veth with four senders, in three alternate runs on a busy machine:

| hook | thousand packets a second | lost |
| --- | --- | --- |
| None | 1,071 to 1,097 | |
| XDP in the driver | 834 to 866 | 21% |
| Generic XDP | 979 to 996 | 9% |
| tc, as a filter | 1,024 to 1,044 | 4% |

A veth copies each frame for XDP, so no program there can meet the target. tc's hook also knows what offload has merged, has the stamp that a handover needs, takes several programs, and since Linux 6.6 ends with its process.
libxdp needs `CAP_SYS_ADMIN`, and many cards reset their link for XDP. So one source has an entry for each hook. The default is tc, or XDP if the operator has a program there, which would otherwise hide what it drops.

**No real card was tried,** and there XDP may well be the better default. **Sharing through libxdp's dispatcher was not tried either:** this kernel refuses the dispatcher's extensions with EPERM, even for `xdp-loader`.
Only the lone program, and the report that it cannot share, are tested. The filter for older kernels was tested on this kernel only, as was the verifier's consent.

## What it records

| option | verdict |
| --- | --- |
| Look the prefix up in the kernel. | An earlier probe took 800 ns for random destinations. |
| A few parsed words. | Not built. It needs a second parser that agrees on every total, and a second path for samples. |
| The frame's first 128 bytes, as the ring kept. | Chosen. The one parser gives the same totals and samples. The program and its copy were about 2% of a sender's profile. |
| A ring for each CPU. | Not built. To hold 160,000 frames each, 128 CPUs would need 3 GB. |
| A chain of 32 KiB blocks for each CPU, from one pool. | Chosen. It takes 32 MiB, and one atomic operation for some hundred frames. |

When an eighth of the pool is left, one frame in 64 is recorded. It stands for the others in the rates, and the totals report all 64 as lost.
At tc's hook the kernel gives the size of merged segments and not their protocol. So a merged UDP frame is split unless its load holds an IP header that spans it.

## Dropping

The replica flattens its rules into sorted ranges, in one of two mapped tables, and then flips a word. That takes no system call, where a trie would take one for each prefix. An empty table costs one load.
Only dropping parses in the kernel, and what is in doubt passes. A seeded test compares it with the replica's parser. A drop is noted in the frame's record, so its count needs no other path.

## Results

`bench/capture/forwarding.py` ran on a quiet machine, alternately with 0.11.0. Each figure is one run. Without capture the router forwarded 1.27 to 1.36 million packets a second.

| capture | forwarding lost, % |
| --- | --- |
| 0.11.0 | 39.1, 42.2, 39.8 |
| The program at tc's hook | **11.8, 10.6, 16.8** |
| The program in XDP | 37.3, 37.7, 39.2 |
| Eight rings | 30.7, 27.1, 27.7 |
| FastNetMon 1.2.4 | 55.7, 16.2, 17.4. The first has one round in which the host stalled. |

| one reader, from filled buffers | million a second, the median of 15 | the worst |
| --- | --- | --- |
| Records | **9.1, 11.3, 9.3** | 7.7 |
| Rings | 6.5, 6.2, 6.4 | 4.4 |

Both targets are narrowly missed. Two smaller changes are in those figures, and were measured only on a busy machine:

- The matcher took half of the reader's time. With each range's key beside its start, in huge pages and prefetched, the reader went from 8.5, 7.4 and 7.2 million to 10.3, 8.5 and 9.7.
- The two socket filters that tell a port's losses from unwanted frames were 4% of a sender's profile, twice as much as the program. At tc's hook one is enough. That was not timed by itself.

## What remains

- The program could count unwanted frames, and save the other filter (2%, est.). The kernel's stamps, which the replica's own sockets turn on for the whole host, were under 3%.
- One thread still reads all buffers, so the rate does not rise with the cores. Several would each need a tally, a sampler and a queue for targets.
- XDP on a veth loses more than the empty program explains, probably since its senders share a queue. That was not examined.

## Mistakes

- Without `-fstandalone-debug`, clang describes a hook's context by name only, and the verifier refuses any function that takes it.
- Rings that spill into each other lost frames, until each pass ended with a `poll`. Only that tells the kernel that a ring has room again.
- Without `CAP_SYS_ADMIN`, libxdp attaches a program and can never find it again. So that is now refused first.
