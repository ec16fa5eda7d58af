# What a forwarding plane gets from C

## The problem

A program in C could count and read, but got no flags. Polling the totals of 2 million keys took a core and missed 8 of 8 floods in a spray. `tallycast_read_local` takes a lock, for which a polling loop slept for up to 13 ms.
The packaged aggregator measured nothing in a library's cluster, and `-ltallycast` did not link.

## The choices

Only the chosen options were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who decides that a flag rises or falls? | The detector's own book of alerts, which is now built into the library. | Handing reports to C would make each program prove calm from lists, which is the hard part. |
| Where are the limits? | In the cluster file, which aggregators and replicas both read. | A call at each replica would leave the aggregators without them. |
| How do events wait? | As a bit for each key and kind. | A queue can overflow, and the real-time thread cannot wait for room. The price is that an event has no rate or time. |
| Who fetches a followed total? | A thread for each follower, which calls `read`. | An observer sees no updates under sums, and would need its own proof of age. |
| How does the loop read it? | From the newer of two copies, with a count that it checks again. | With one copy it would spin while the writer is preempted. |
| Who reads the clock for the age? | The caller, once for a batch. | The clock costs ten times what the rest does. |
| Whose cores and priority? | The process's, by one call. | Options for each node would pass through every driver, and a process has one replica as a rule. |
| What does `-ltallycast` find? | A linker script that names the archive and what it needs. | The shared library has no C++ symbols, and would need a path at run time. |

## What the calls cost

These are processor times from one run of `c_calls_benchmark` on a busy machine, for random keys.

| call | ns |
| --- | --- |
| `tallycast_is_over`, of 2 million keys | 1.6 |
| `tallycast_peek`, of 16,384 | 4.9 |
| `tallycast_take_events`, with none waiting | 5.1 |
| `tallycast_now` | 52 |
| `tallycast_read_local` | 709 |

Changes are told only for followed keys. `tallycast_submit` still takes the replica's lock.
