# Designs that avoid the work

A subscriber's cost is entries received and merged. Six ways to avoid some of it were considered. Three were built,
and two of those beat the plain design (29ca090) and became the default. The figures for the other three are arithmetic.

| design | built | outcome |
| --- | --- | --- |
| Lazy merging | yes, 7cd4064 | Default. See [lazy-merge.md](lazy-merge.md). |
| Tighter coding with vector decoding | yes, 7cd4064 | Default. See [coding.md](coding.md). |
| Bins by key range | yes, aeff846 | More CPU on two processors. See [cold-caches.md](cold-caches.md). |
| Summing hot keys in the switch | no | A pass can sum about 16 keys, of a tick's 1,000. Even perfect summing cuts entries by less than half when half of the popularity is local. And a sum has no signature and no single writer, so a switch that restarts would have to be trusted. |
| Two steps, through merging replicas | no | The same bound on the gain within one tick, and it adds a hop and a wait to the flag. Summing cold keys over a second would gain about three times, and is the most promising thing left. It needs reads that search a second of raw frames. |
| Parity frames | no | Losses come in bursts of four, so parity would add well over 10% to everyone's bytes to save one round trip on 1% of frames. Repair costs about 1.2 times the bytes lost. It would pay only on long, lossy links, which are too far to be fresh anyway. |
