# A heap with no lock for threads in real time

## The problem

In two profiled runs of 0.9.2 that missed floods, a fast thread slept for over 200 ms on the lock of its heap. The monitor had lost its core inside `free()`, with a status that the fast thread had allocated.
The program was worse off than the benchmark showed. It allows the C library four heaps, so its fast thread shares one with ordinary threads even if no memory crosses. [The earlier fix](address-space-lock.md) had noted that, and left it.

## Options

| option | verdict |
| --- | --- |
| Allocate nothing in a turn | Not now. Repairs, failovers, alerts and statuses all allocate, and each later change could bring one back. |
| Lift the limit of four heaps | The C library still shares heaps once there are more threads than eight for each core, and memory crept up without the limit. |
| mimalloc for the whole program | Not tried. It frees across threads with no lock, but it gives memory back and takes it again by system calls that need the lock on the address space. Turning that off would hold every thread's peak, a witness's too. |
| Copy the status, so that the fast thread frees its own | Built. It is all that the library can do, since operator `new` belongs to the host program. |
| **A region for the threads in real time, behind the program's operators** | Built, in about 150 lines. A member takes blocks from lists of its own. Other threads give them back through a stack with no lock, and free for it what it got from `malloc`. |

The heap counts the blocks that cross in either direction, so the same code tests the library. Over 20 rounds of adding, publishing, reading and asking for the status, 20 blocks crossed before the status was copied, and none after.

A first sketch gave every freed block to the shared stack. After a peak, a thread would then have cycled through all the peak's blocks, each cold. A thread now keeps as many as it has given out.

## What is left

- Blocks of over 4 MiB, and those with a stated alignment, still come from `malloc`. Only growing tables need them.
- The region is never given back, so a node keeps the peak of its threads in real time.
- In a program that embeds the library, a reload or a new adder still passes memory between threads, and so can a callback.
- Sanitizers have their own operators, so they see this heap only in its unit tests.

## Real time and false queues

A replica gives up real time behind a queue, [for the sake of tunnels](ordinary-datagrams.md). But an answer to its Hello was dated no earlier than its last turn, so a wait for a core passed for a queue. It then gave way on a full host, where an ordinary thread gets no core.
In a trial on 0.9.2, the kernel's stamp alone turned 192 misses into none.

The stamp is on the wall clock, which may step, so it is still bounded, but by the last time that the socket was found empty. This has no test of its own: it shows only when a thread loses its core between a system call and the next reading of the clock.

A replica whose tick has waited 2.5 ms in real time also does not give way for the next 300 ms. We did not make that 10 s, as after starving, because one stolen time slice would then keep real time on a host whose tunnel it starves. Neither rule has run on separate machines.

## What it gained and cost

It was timed only [together with the rest of 0.10.0](runs/figures-0.10.0.md), and neither release missed a flood in those runs of `kestrel` or `kestrel-margins`, so they show no gain. `swamped` missed as many as before.
A replica grew from 119 to 123 MiB in `kestrel`, and from about 395 to between 432 and 495 in `swamped`. This heap is the likely cause, since it gives nothing back.

The copy of the status first had a lock of its own. The thread sanitizer showed that it could deadlock against a status from inside `exclusively`, so it now uses the lock that callers already take.
