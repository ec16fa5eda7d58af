# A replica sleeps through what can wait

## The problem

With sums, a replica gets a fifteenth of the bytes, and I expected 0.036 core for each. The first run at 200 replicas took
0.065, and 400 collapsed. The profile was flat: the top entries were `ppoll`, `malloc` and whatever else ran first after a
wake-up. A replica woke 770 times a second, for its tick, the echo, three receipts, a burst of rollup pages, timers and
reads. On a crowded virtual machine each wake-up cost it about 60 µs of cold caches, and cost the switch an interrupt to
another core, which was 38% of the switch's time.

## Options

- Holding those frames back in the switch, to leave together. That saves sends, but the switch would have to know each
  replica's phase, and the delay would count as round-trip time.
- Fewer receipts. They were already split into blocks of publishers, and each tick still needs an echo and two receipts.
- Letting the kernel keep them. A second socket shares the replica's address, and a four-line classic BPF program steers
  echoes, receipts and rollup pages into it. The replica does not wait on that socket. It reads it before every turn, and
  gives the protocol the kernel's times of arrival, so round trips are still measured truly. Rates and replies to reads
  wake it as before.

The last was built (1003131). Wake-ups fell from 770 to 340 a second, of which 130 are the benchmark's reads.

## What it costs

The publisher's timers wait for the next tick, so a lost update is sent again after 10 ms instead of 5, and an adder's counts
are acknowledged a tick later. A caller that waits on `publish()`, and a replica that is fetching pages, keep both sockets awake.
