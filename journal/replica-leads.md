# What is left in a replica that takes sums

The aim was to bring `kestrel` from 3.15 times the skeleton's cores to 2.5, which needs about 100 µs less for each replica's tick. **That was missed.** [cold-pages](cold-pages.md) has what was gained. This entry has the other leads.

## Where a tick goes

These are µs for each replica's tick, from 1.4 s of one profile of release 0.11.0, built with clang, on 32 cores of family 26. The cluster took 19.0 cores, and the skeleton 5.4 an hour later.

| thread | all | kernel | the largest parts |
| --- | --- | --- | --- |
| A replica's fast thread | 215 | 79 | The signal 34, sending 32, sleeping and waking 25, receiving 17, publishing 17, the benchmark's feeder 16, rates 11, digests 10 |
| Its first thread | 41 | 9 | Pages 23, of which decrypting is 11. Folding adds about 10 over a longer run. |
| Its readers and its monitor | 35 | 15 | Reads 22 |
| Switches | 51 | 46 | |
| Witnesses | 65 | 22 | Adding 14 |
| Meters | 30 | 4 | |

## Delay and loss

In `backbone`, the replicas of one run were dealt between two builds. The fast thread took 382 µs a tick before and 308 after, and woke 2.42 and 1.86 times. The first thread took 68 and 56. Huge pages explain about 15 of those 86 µs. The other two changes were not measured apart.

- **A third of the replicas got every repeat of every rise.** At 0.1% loss a replica loses a beat every 25 s, and each loss brought ten wake-ups a flood for 10 s. One loss now brings them for 2 s. A second within 10 s brings them for 10, so the onset of real loss is met as soon as before.
- **The test's jitter made a parcel of each page,** which took 20 µs in the allocator alone. A train is now one parcel, sorted by when its datagrams are due. This saving is the benchmark's, and no user's.

## Tried, with no gain

| lead | result |
| --- | --- |
| The switch sends a rollup's train by reference, through a pipe, with the digests before it. | Half of the senders did so in one run. They took 37.3 µs against 38.0, since the further calls cost what the copy had. Their replicas took 282.5 against 281.0. |
| Decrypting straight into the pool | 187 ns a cold page against 191, in a loop by itself. A warm page takes 137. |
| Prefetching three pages ahead, and storing whole lines | 175 ns, which is 1 µs a tick |
| A faster fold | It takes 1.85 ns a key, cold or warm, against 0.6 for touching the totals. One rollup in eight is folded, so at most 3 µs can be had. |

## Rejected on paper

| lead | gain (est.) | why not |
| --- | --- | --- |
| Pages stay sealed until they are read. | 12 µs | A damaged page would be found only after its rollup had replaced the last. Today it is a lost page. Then it would void the replica's own totals, which must always answer. |
| Pages are only checked on arrival. | 4 µs | Peers, spares and the fold would each need to decrypt. |
| Rollups every 1.3 s, sent in 0.5 s, which keeps the worst age | 18 µs | The peak rises by half, digests lose their ride, and every timer of the takeover assumes short gaps. |
| A rise's last repeat wakes no replica that hears its switch at every tick. | 13 µs, and 45 in `kestrel-margins` | A loss of the fast lane alone, for 20 to 30 ms, would then break P8. |
| Replies to polls wait for the next nap, and a witness's reply says when the list of variables has changed. | 3 and 8 µs | The first delays the names of silent publishers. The second read also puts the register's votes in each replica's mark. |
