# A throttle that favours no thread

## The problem

Clusters on real machines collapsed when the switches' hosts dropped datagrams, and no scenario on one machine showed it: loopback
has no link to fill. The benchmark needed a fault that gives a host a finite rate each way, behind a short queue with no classes.
It had to work without privileges, and to stay fair once a node has a second thread and socket for detection.

## Options

None of the rejected ones was built, so they have no figures.

| option | why not |
| --- | --- |
| `tc` on the loopback device | It needs root or a network namespace, and would touch other programs' traffic. |
| A token bucket with no delay | It drops the right number, but a full queue also adds 5 ms each way, and a sender that reacts to delay must meet that. |
| A bucket for each thread | Detection would get a link of its own, which is the very thing under test. |
| One bucket, charged when a thread reads its socket | The thread that reads most often takes each free place first. The queue would have classes in all but name. |
| **One queue, decided in order of the kernel's arrival times** | Chosen. |

A datagram that reaches a busy queue would wait anyway, so its fate can stay open for that long. Meanwhile the other threads hand
in what arrived before it. A unit test offers two readers 10,000 datagrams a second each through a throttle of 5,000. One looks every
50 us and the other every 3 ms, and each gets half, within 3%.

Sends are decided at once, and four helper threads send them when they leave the queue. Their CPU counts towards the node's. The
socket owns all of this, so muting no longer has to be passed to each thread, and a muted switch's copies now count as lost.

## What it does not model

- A thread that leaves its socket unread for more than 5 ms has its backlog treated as one burst.
- A train of datagrams leaves whole, at the time of its last one.
- When a throttle ends, new datagrams can overtake the last 5 ms of queued ones.
