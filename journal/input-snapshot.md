# Reports that do not wait for the inputs

## The problem

The inputs' thread held one lock for a whole pull, which is up to 16,384 datagrams, and under overload it rested for only 50 µs between two. A report took that lock three times, and once waited for another lock whose holder waited for the first.
So `status` hung just when a replica was flooded, and after 2 s its probes called it stuck. Tests under the thread sanitizer met the same wait.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| End each pull after a few milliseconds. | A first pull, a last one and the note that nothing is held back all rely on a pull emptying the socket. A report would also still wait for a thread that has lost its core. |
| A fair lock | A report would still wait for three pulls. |
| Try the lock, and otherwise give the last answer. | Under lasting overload that answer would never change. |
| **The thread publishes a snapshot after its pulls.** | Chosen. A reader only copies a pointer. |

A snapshot has the counters, the troubles and what each exporter's gate has heard. Its cost grows with the exporters, so the next waits 32 times as long as the last took, and at most half a second.
The thread's rest now grows with its pull too, so that a reload or a change of owner gets the lock.

A thread that stands still would leave a healthy snapshot in view. So one that is over 1.5 s old is reported as `input_late`.
`BusyInputs.HoldUpNoReportAndAreReportedAsLate` makes a report while the lock is held.

## A long pull is no pause

A replica that has stood still for a second asks the witnesses again whether it owns its exporters. A listener took any pull of over a second for such a pause, its own or another's. So on starved cores each pull put all exporters in doubt again.
We found that by reading, after two soaks had ended with every replica waiting for its owners. The time is now noted at each datagram, for all listeners together.
