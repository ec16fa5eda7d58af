# Reading the detector without stopping it

Release 0.11.0 replaced the second copy of each alert with [flags and a book](../carpets.md). The fast thread still only tries the lock.

The monitor stopped both lanes twice in every 100 ms to read the detector, and so did every call for alerts. A reader that lost its core meanwhile held up every flag.

| Option | Verdict |
| --- | --- |
| A copy of all alerts after each report | A carpet of 10,000 comes in hundreds of reports, so the work would be quadratic. |
| The reader asks, and the fast thread copies | It wakes that thread, and 262,144 alerts would take it tens of milliseconds. |
| A queue of changes that readers drain | It needs a way to start over when it is full. |
| **A view under a lock that the fast thread only tries** | Built. If a reader has the lock, the changes wait for the next report, which is at most a list away. Flags never wait. |

New rules go the other way by an atomic swap, and the caller frees the old ones. The price is a second copy of each alert. We did not time the gain by itself.

A look at a node still wakes both lanes for their status. So the monitor now looks twice a second, and in between only when somebody asks.

Two waits remain. A reload that brings a new length of window maps its memory on the fast thread. And a replica that becomes an actor stops its lanes once, to hand over its alerts.
