# Records of attacks

## Problem

An outside check, run by a model, found 36 ways in which the history of attacks was wrong (bugs 4902 and 4904 to 4938). On release 0.9.1, 35 of its scripts still showed theirs, and that of 4912 passed in one run. They had three roots.

- A record took its alert's times and size whenever thinned packets suggested that it had only one victim.
- Each actor had a history of its own, and a reader picked one actor's part of each attack.
- Records depended on the rules of the moment.

## Choice

The figures of a record have since [gone by the traffic's time](records-by-traffic-time.md), which replaces the first paragraph below and the query about the past. The joining and the copying stand.

**Figures come from the exact sums.** Each address that an inquiry follows has a curve of its recent traffic. When it is proved, that curve becomes its record's. Traffic that is too old to start a record goes to the remainder, which has a record once it is over the limit beyond doubt. What the meters counted beyond all samples joins that record.

**Parts are joined.** The fullest report stands whole, and others fill only the times that it lacks. Shares are weighed by those times' traffic. The same parts make the plot and the pcap file, so any report's name for the packets leads to all of them.

**Actors copy what they lack,** after a start, a pause, a cut or being chosen. Each names the replicas that it has yet to copy from. A list is fresh if some actor's are all among those that answered.

## Options that were not taken

None of these was built. They were dropped on walking the triggers through them.

- The rest as the whole curve less the victims' curves. A curve has 64 steps, so in a long attack a burst would vanish in its step.
- Never withdrawing the rest, with no delay. Every victim is a part of it until it is proved.
- A list that is stale whenever an actor does not answer. One dead actor would then mark every list, and new actors would still lose the history with the old hosts.
- Correcting clocks when a list is read. A clock that is set later would then double every stored attack. Actors instead write by the median clock of the first five replicas.
- A longer first look, to date weak floods. Old traffic would then enter proofs, and each ban would wait for it. A second query, which proves nothing, fetches the past.

## Wrong guesses

- The start of a weak sFlow flood seemed to be lost in the actor's proof. It was the meters that took 5 s, and the first look reaches back only one.
- The first curves used the spans of proofs, which end when a sample is read. The backlog of a paused ingress then made a peak of 16,307 pps out of 5,000 (bug 6382).
- The first rule for bystanders named a host with ten new packets a second, in place of two that had risen by a third.
- The first test for counts with no packets took the samples that die with an ingress for a flood.

## Cost

- The file has version 5. Samples travel with 8 more bytes.
- An inquiry keeps a curve of up to 2 KiB for each address, and a second trace of half the size.
- Bans came no later. `tests/cluster/measure_attacks.py proofs` ran three times on each side of the first commit of this design, in turn, on 32 idle cores. The median route for 20 floods took 115 to 116 ms on both. For 100 at once it took 189 to 215 ms before, and 161 to 198 ms after, and the slowest 222 and 234 ms. The whole run took 179 to 185 s of processor time before, and 182 to 187 s after.
- A flood that fills its first look costs one more query to each ingress, unless over 64 attacks share that look.
- Each replica has one more thread for copying, and keeps any history that it has in memory. Each actor asks up to five clocks every 2 s.
- `/v1/sample?name=` takes three rounds of calls.

## Limits

- Counts with no packets get no record beside a victim that has over twenty times their traffic.
- Packets were not copied, until [bug 20803](bugs/20803-replaced-actors-lose-packets.md).
- A former actor that is down when all present ones start is not known to have been one, so the list is called fresh until it returns.
- An actor that starts during a spread flood has not seen the usual traffic, and may name a busy neighbour.
