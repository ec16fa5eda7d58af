# Reads at a replica that takes sums

## The problem

Its own totals are most of a second old or more, and an answer must be provably younger than 20 ms, for any key. So it asks an
aggregator. Three things then have to hold: the proof must not wait for a disk, it must survive the loss of every
switch, and answers must never go down when the replica changes aggregators.

## Only saved updates

Answering from everything applied would have reused the existing proof. But an unsaved update can vanish with its
publisher and the one aggregator that had it. The replica's last answer could then never be covered, and every later read
would have to be refused. So the aggregator's second thread adds an update only once two witnesses have it on disk.

## The proof asks the witnesses directly

Witnesses' multicast receipts give their vectors in memory, timed by a switch's clock. Covering those with saved updates
waits for a sync, which takes 4 to 10 ms and now and then 70. Instead the aggregator asks each witness every 2.5 ms what
its disk has gained, and times the question on its own clock. Whatever was on two disks before the question is within the
middle one of the three answers, and that is exactly what the aggregator may add. So a stalled disk makes nothing stale
until stamped updates have waited 100 ms. With a witness silent the bound is the higher of the other two, which does
wait for one sync.

## Order without vectors

The plan was to compare vectors when changing aggregators, which would put 800 bytes or more into every answer. Time does
the same job here, on one clock. Everything in an answer was on two disks before it arrived. So an answer that is proved to hold all that
was on two disks at that moment covers it. A read that changes aggregators asks for such a proof, and waits about 3 ms more.
The replica's own totals enter the same order as one more source, and a read that no source can cover is refused.

## Adding at the aggregator

The second thread must have every key ready to read, so it cannot queue a million entries as a subscriber does (3.2 ns an
entry). Measured at 20 million entries a second, beside 200 replicas that keep emptying the shared cache:

| | ns an entry |
| --- | --- |
| Straight into 16-byte counts, with prefetching (1003131) | 9.8 |
| Straight into 4-byte residuals (89f8bf4) | 9.0 |
| A bucket for each 32,768 keys, emptied when full or read (903c8bb); reads later came to search a bucket instead | 10.3 |

I expected the residuals to cut the cost to a third, thinking that page walks were the limit. They were not: each cache line is gone
before it is used again, whatever its array's size. The buckets cost the same at this load, because reads empty each one
every 20 ms. Their cost is for each segment fetched and not for each entry, so it grows less with the load, and they stayed.
