# What a wider limit is held against

## The problem

A wider limit is held against its rate less what the narrower ones drop. [The first design](policing.md) did not know which time a reading was of. So it subtracted each excess at its highest of the last 250 to 500 ms, and for 2 s after its limit had gone.
A flood that changed its kind passed five limits that way (bug 16516), and removing a limit freed a flood for 2 s (16506). The floor under the difference counted packets twice (16502).

## The options

| option | why not, or why |
| --- | --- |
| Each ingress counts what the narrower limits let through. | It is the only true measure, and would also end 16510. It needs a second stream of signals for every wider subject, and a guess for the first 25 ms. It was not built. |
| Give the wider limit a cap in the kernel, after the narrower rules. | A new flood on one host would use the cap up before its own rule had come, at its neighbours' cost. It was not built. |
| Shorten the hold. | A wider reading of pulses is a mean over up to 330 ms, and would be charged to the neighbours. It was not built. |
| **Each reading states its time, and only the excess of that time is subtracted.** | It costs five bytes a reading. |

A steady reading counts as of the last 10 ms if those bear it out. One more bin is kept in hand, because two readings of one turn may come in different frames.
A rise is confirmed by two readings, so the longer of their two times counts. I first took only the later one's, and in several of 20 seeds a neighbour lost about 20 packets when pulses went round the keys of a sum.
After a fall, a meter with up to 16 gauges reads them all again at once. Otherwise the wider one would wait up to 20 ms for its next turn.

The hold had a second use that nobody had written down. While ingresses take up new rules one by one, a renamed limit's reading falls although its flood goes on.
A meter can tell, since signals carry a digest of their limits. It now marks such readings as partial, and a partial reading ends no excess.

The floor is now a true lower bound. Hosts under limits of one kind share no packet, and nor do keys, so only such a family is added up. Each member counts at the lowest share of any other family, whatever the addresses.
The cost is that a very large flood of one family can leave a wider limit unheld beside a carpet of another. P14 allows that while a narrower limit drops.

## Results

These are single runs of the testers' scripts on four shared cores, so the figures are only hints.

| script | before | after |
| --- | --- | --- |
| Overlapping limits: what the neighbour lost | 19% | 0 of 18,892 |
| Changing kind: pps that passed a limit of 20,000 | 107,000 | 30,675 and 32,460 |
| Removed limit: how long the flood passed whole | 1.9 s | No tenth of a second |
| Changed prefixes: changes that cost the neighbour packets | 12 of 14 | 1 of 8, with 30 packets |

The closed-loop tests were also run with 300 seeds where CI has 20. Under 10% loss of reports, a flood on one key cost its neighbour 0.4 packets in one seed, and in none with the old hold.
The far ingress's flood passed up to 1.27 limits for 20 ms in five seeds. Five seeds dropped packets over 50 ms after a flood's end under that loss, both before and after.
