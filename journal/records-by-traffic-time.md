# Records go by the traffic's time

## The problem

Records of attacks were split, merged, doubled or too high ([4010](bugs/4010-one-flood-once-gave-two-records.md), 6386, 6971, 7072, 8202 to 8204). Each had been patched where it showed, and the next run on starved cores found another.
The code showed three common causes.

- Samples travelled as ages, so the actor dated them by its own call. A slow call moved traffic, and a late one lost some.
- The record was made by the code that proves bans, at each look, from whatever had come by then. A ban must not wait for an ingress, and a record must.
- A record began and ended with the actor's own alert, which a stall moves.

Polling also waited about 30 ms for its answers, which no ocean allows.

## The design

An ingress cuts the samples of its flagged subjects into numbered batches, dated by the common time, and posts the same batches to every actor. They wait for up to 15 s, so a fault no longer outlasts the sampler's second of memory.

Records have a machine of their own. It sorts the samples into steps of 100 ms by when they passed, and takes a step only once every ingress has been heard past it. Floods are the runs in which the traffic gets ahead of the limit, joined if they are within the hold.
One finder serves each address, the whole prefix, and the rest. Alerts are matched to floods afterwards, by their traffic's time. An alert that no flood explains keeps the meters' figures.

## Options

| option | why not |
| --- | --- |
| Keep polling, and only date the answers | It mends the dates. But each actor then has other samples, the first ones cost a whole round trip, and a fault of over a second loses them at a busy ingress. |
| Push only on the ingress's own flag | An ingress that is paused through a flood, or hears no rates, never flags. So an actor that lacks a stream wishes for it. One in four ingresses of the seeded test misses every flag. |
| Push only on the actors' wishes | It is one mechanism in place of two, but the first samples come half a round trip later, and each attack costs a call to every ingress. |
| Run a second copy of the proving code in the traffic's time | It would be a pure function too, with twice the work, and would keep the guesses that 8202 and 8203 came from. |
| Write provisional records from what has come, and correct them | Entries would have to be taken back at other actors too. The alert's own entry is listed meanwhile, with the busiest addresses so far, which is enough. |

None of these was built or timed.

## What went wrong on the way

- Late traffic was first given to its flood before the runs were found. That cut a flow's record in two, hid the overlap of two records, and gave a steady 100,000 pps a peak of 173,913.
- Sums over slices of 100 ms made a flood that moves between ingresses pass both at once: 5,492 pps for 5,000. The four busiest addresses now have slices of 10 ms.
- The past is sent in slices of 400 ms. With three packets of each address in a slice, their tight spans crowded into its middle, and 1,500 pps rippled up to 1,890. Those sums now take their whole slice.
- Cutting the sampled traffic to the meters' first sum made held samples look like counts with no packets, and gave victims a second record.
- A wish named only the latest alert, so an earlier flood came in the coarse past, and ended 120 ms late.
- The highest step of the plot was a floor for the peak, so the chance of sampling made 30,000 pps into 34,528. Coarser plots hid that in simulation. On real processes a stalled ingress samples its backlog, and 5,000 pps became 6,080. The peak is now what the samples are sure of over steps of any length, or else the mean, and the plot is cut off at it.
- An actor did not wait for a replica that had been given an input since the actor read its file, and dropped its samples as late. Any replica that sends is now awaited.
- A test that kills all nodes lost an attack once. Its folder was gone, but the code showed a way: the entry that hides an alert could reach the disk 20 ms before its victim's. One turn's entries are now stored together.

## Costs

- Ingresses now call the actors, and each holds a connection at every actor during a flood.
- The first attack after an ingress dies has its victims' records 10 s late. Its alert's entry and its bans are not late.
- A later victim's proof can wait for one batch more, which is 50 ms.
- The short top of a sparsely sampled flood is understated, by up to three deviations.
- `src/` is about 900 lines longer, where it was meant to be shorter. Sending, waiting and saying who is missing are new, and the old code had no machine for them.
- Steps are counted on each actor's own clock, so two actors' plots may be cut at different times.
