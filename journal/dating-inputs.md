# Inputs date what they count

This replaces the decision in [traffic-sources.md](traffic-sources.md) to pull sources inside the tick.

## The problem

Counts were dated by the tick that read them. That was right for a pause of the replica, and wrong for a delay before it. With sFlow
at 1 in 256 and a limit of a million packets a second, release 0.4.0 failed all four runs of `test_sflow.py`'s backlog test:

| traffic | path | 0.4.0 | now |
| --- | --- | --- | --- |
| 0.7 of the limit | Half speed for 4 s, and then it catches up | Banned | Nothing |
| 0.3 | Held for 1 s, and delivered in 100 ms | Flagged | Nothing |
| 0.7 | Held for 3 s from the first datagram on | Banned | Nothing |
| 0.3, with an uptime in whole seconds | As the first | Flagged | Nothing |

Dating alone removed the bans. The first three were still flagged until the meter judged by the bins of a signal, and not by its tick.

## The thread

Once an `Adder` takes time marks, it no longer matters when a source is read, and packets can leave the tick. All sources share one
thread, because telling that two of them deliver the same sample then needs no lock. It waits in `ppoll`, and rests for a millisecond after
each pull. I counted 20 wake-ups a second with no traffic, 645 at 500 datagrams a second and 565 at 5,000.

`measure_inputs.py` gave 0.38 and 0.42 core for the whole replica at 25,000 datagrams a second, where 0.4.0 took 0.23 and 0.28. The tick changed
in between too, and the machine's load was about 50 on 32 cores, so I cannot say how much of that is the thread. In one run, in which the senders
themselves fell a third behind, the kernel dropped 19,829 of 75,000 datagrams. Two more runs dropped none.

## sFlow's clock

The uptime is laid on the host's clock by the quickest datagram so far, and a datagram's samples are spread from the one before it. Only these rules were
built, and `exporter_clock_test.cpp` plays each trap through them. The other ways were set aside on paper.

| trap | rule | set aside |
| --- | --- | --- |
| The first thing heard is a backlog. Each datagram is then the quickest yet, and all are dated by arrival. | When a span of uptime has to fit into less time, only that share of its samples is dated. The rate stays true. | Waiting for the estimate to settle blinds a new exporter. |
| The clock drifts, or the path gets longer for good. | The estimate may slip by 1 in 128, and starts again after 5 s of lateness. The first rule makes both safe. | A minimum over a window needs more state, and gives no more. |
| The uptime counts whole seconds. | It bounds the time, and arrival places the datagram within the second. A late one, and the second after it, are undated. | Spreading every sample over a second would take half a second to flag twice the limit. |
| An exporter stamps a batch as it sends it. | What follows a pause is spread over the pause. For rates that is 10 ms of datagrams, and for bans an eighth of the pause. | Using the eighth for rates too delays every flood that follows a silence. |
| The uptime steps back. | By over 100 ms, it is undated. If nothing newer has come for 250 ms, it is a restart. | Restarting at once lets a backlog that mingles with new datagrams reset the clock each time. |
| The uptime never moves. | Arrival dates it, and a ban allows for a queue of 2 s. | Proving nothing would leave such an exporter's victims unbanned for good. |

**A wrong guess.** I exempted the first step of every clock from the first rule. With steps of 100 ms, the second step's samples then fell into the
millisecond after the first one's arrivals, and read as 5.95 times the rate. The share is now measured from where the last samples were really put.

[moving-traffic.md](replaced/moving-traffic.md) replaces the rule for pauses in rates, and narrows what follows.

**What was left.** A sender with neither an uptime nor sequence numbers is dated by arrival, as before. With whole seconds, a queue that builds and drains within one
second does not show in the uptime, and only the rule for pauses covers it. Nor does a backlog that is the first thing heard from such an exporter. Both can raise
an alert. An exporter with a fine clock that holds a second of samples and takes over 10 ms to send them says, by its own stamps, that they were a burst, and can too.

## Counting before the cluster answers

A replica counted nothing until the witnesses had confirmed its keys, while its empty signals made it look heard. The keys of the first list need no confirming, so it
now counts for them from its start. A confirmed claim is never withdrawn, so it notes those in its folder, and counts for them too. Without the note it says that it does not.
The price: a replica with an outdated change file, in a cluster where 0.3.0 reused keys, counts a retired prefix's traffic for the key's new owner until it is refused.
