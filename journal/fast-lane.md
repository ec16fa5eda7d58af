# A fast lane that shares nothing with saving

## The problem

In 0.3.0 the meter was an observer of the ledger. It saw an update only after every earlier one of its publisher, and a
publisher whose updates were not being saved sent nothing. So dead witnesses, a hole that was not repaired, a full
switch or a slow merge each blinded it. [narrower-excuses.md](narrower-excuses.md) has the runs. The round before had
answered with heavy-first, cuts, detours and probes, all to make a reliable stream meet 50 ms, and the protocol doubled.

## The decision

Every tick also leaves as a signal: its heavy entries, sent blind through two switches. Meters take only signals. The
open question was how much of the exact lane's machinery the signals should borrow.

| Option | Verdict |
| --- | --- |
| Signals as one more topic of the switch's machine, under the existing subscriptions and leaf choice | The least new code. But a switch takes no new batch until its updates have left, the topic needs a register, and a switch has one machine for each shard, in which aggregators go by other numbers. Every one of those is a way for saving to delay a flag. |
| **A second small protocol, with its own frames, Hellos, relay, socket and thread at every node** | Built. The exact lane could then be rewritten with no regard to flags. |
| The same, with the tick on the fast thread too | Ticks would survive a starved first thread. But `on_tick` is documented to run with the other observers, and a second wake-up for each tick is about 5% of a replica. Not built. The first thread's lateness is measured and reported instead. |

What came out simpler than planned:

- **Signals are not stamped.** Nothing is repaired, so nobody would read the number. The relay is plain multicast.
- **Signals carry no cluster identity.** We had planned that a node with no witness would be unable to signal. But each
  shard has its own identity, and a signal has no shard. The signed anchor ([signal-time.md](replaced/signal-time.md)) already
  ties a signal to a switch that is running now. So an ingress that restarts while the witnesses are dead is still
  seen by everyone else. It gives no flags itself until it has caught up, and says that it is blind.
- **Every aggregator meters all keys,** whatever its shard. Split sums, `MeterShard` and the per-shard outlook went.
  The price is that signals are copied to every aggregator of every shard.

We kept the sieve, the tracks and the sampler, and gave the meter a ring of its own to recall from. A dense bucket for
each key would have been simpler, but it is 16 MB that every entry misses in. On one core the meter takes 0.06 of it at
Kestrel, 0.12 in `low-limit` and 0.56 in `carpet` (`meter_benchmark`, on a loaded machine).

## The library

The documented `RateMeter` called `on_report` on the replica's thread, and a program may share state between that and
its observers. Calling it from the new thread would have given those programs a data race and no compiler error. So by
default reports are handed to the first thread, and the program's own detector asks for `prompt` ones.

## Two sockets on one port

The kernel steers by the kind byte. A network card may join equal datagrams of one flow into a train before that, so a
train can hold both lanes. The fast lane's DSCP mark prevents this, and each thread also hands the other's datagrams
over, for networks that clear the mark.

Repeats of rates go to the first thread's dozing socket. Kestrel's 13 floods a second make 780 of them for each replica,
and waking for each would cost about three cores. We first sent lists through two switches too. That took a storm's
lists from 5.3 to 9.3 Mbit/s and bought nothing, because lists overlap.

## Waiting for a core

With nice values alone, Kestrel's median flag came 6 to 10 ms after the 15.4 ms that the data allows. A nice value gives a
thread its share of a core, but a thread that wakes still waits for the running one's slice, and the slowest of 400
always does. Runs of 5 s of `kestrel`, one each, while compilers loaded the machine:

| Fast threads | Flag p50 | Flag p99 |
| --- | --- | --- |
| Nice −10 at replicas, −19 elsewhere | 21.7 ms | 27.6 ms |
| **Real time, at the lowest priority** | 17.2 ms | 20.2 ms |
| Real time, and slices of 0.4 ms for the replicas' first threads | 17.5 ms | 24.0 ms |

On a slower machine whose host was itself overloaded, the same choices and short slices alone gave medians from 22 to
53 ms in no order that we could trust. The systemd units allow real time.

## What the outside check found

| Finding | Fix |
| --- | --- |
| Stops of 20 ms in every 50 hid floods of 1.15 times the limit, and detection stayed `full`. | Ticks over 17 ms are reported once they fill a fifth of a second. The sure rate assumes that the flood lies half in each of two ticks. We had divided by the whole flood. |
| Under a stop every 1.5 s, the sure rate was forgotten just before the next. | Trouble that recurs within 3 s is remembered across the gaps. |
| With both of a replica's leaves dead, flags took 300 ms. | The first sending of rates always comes from the switches too, and a meter whose signals stop for 20 ms asks the switches. |
| Two backlogs of sFlow could pass for rare samples for 200 s. | That memory is now at most 10 s. |
