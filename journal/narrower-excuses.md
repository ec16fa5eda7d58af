# What the benchmark excused, and how 0.3.0 does without that

## The problem

The judge excused any flood that met an outage of two witnesses, so it could not see that detection depended on saving. Reading it
against the definition of each figure found more of the same kind.

| the judge did | which hid | it now does |
| --- | --- | --- |
| Excused floods while two witnesses were down. | Blindness whenever nothing is saved. | Only switches and aggregators excuse. |
| Demanded a hot prefix only if every node had been up for a while. | The same, for any one dead witness. | Only outages, muted ingresses and the subscriber's own faults count. |
| Ended an outage when the nodes said that they served. | A slow recovery lengthened its own excuse. | It ends with the fault. Only a killed node has until it serves. |
| Excused a flood if every subscriber was still catching up. | Blindness after a pause of everything. | They owe flags from 200 ms after the heal. |
| Timed a drain from when the nodes served. | The recovery itself. | It starts at the end of the fault, throttles and pauses included. |
| Left out a hold that began over a tick after the fault. | The backlog of a replica that woke late. | A hold dates from the traffic in it. |
| Timed reads from when they were made, and left out skipped ones. | Late reads. | They count from when they were due. |
| Left flags that were over a second late out of the flag times. | The tail. | They are misses, and are timed too. |
| Gave every cluster 20 s to come to rest. | Nothing, but a `drain_ms_max` above that could not be met. | It waits as long as `[expect]` allows. |

The benchmark also raises its session's scheduling weight when nodes outnumber cores ([slowest-flags.md](slowest-flags.md)). The systemd
units have `CPUWeight` for the same purpose, but the two are not equal. Taking it out would measure Linux's autogroups and not the
product, so it stays, and the report's `priorities` names it.

## Release 0.3.0 under this judge

The branch `bench-on-0.3.0` (3c8cc80) is 0.3.0 with only the benchmark's changes. These are single runs on 32 cores, with the folders in
memory and the session at nice -19. **Builds and tests loaded the machine throughout,** with a load average of 21 to 57, so the times
show the kind of failure and are no figures to compare with.

| scenario | missed | excused | flag p99, ms | worst, ms | drain, s | witness, MiB | switches' datagrams a second | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `choked` | 4 of 504 | 0 | 67 | 348 | 9.1 | 856 | 726,000 | Fails on misses, flag time, drain and memory. |
| `stall` | 0 of 440 | 71 | 29 | 43 | 17.4 | 417 | 655,000 | Fails on drain. |
| `no-witnesses` | 21 of 511 | 0 | 70 | 276 | 11.2 | 740 | 570,000 | Fails on misses, flag time and drain. |
| `heavy-loss` | 0 of 245 | 0 | 44 | 63 | never | 410 | 852,000 | Fails on flag time, and was not at rest after 20 s. |
| `low-limit` | 0 of 245 | 0 | 96 | 157 | 5.5 | 509 | 1,508,000 | Fails on flag time. |
| `decoys` | 1,521 of 10,642 | 0 | 335 | 968 | 3.1 | 193 | 252,000 | Fails on misses, flag time and drain. |
| `narrow-uplinks` | 27 of 271 | 0 | 939 | 1,040 | 5.9 | 174 | 304,000 | Fails on misses and flag time. |
| `mirage` | 0 of 48 | 0 | 23 | 23 | 0.7 | 139 | 256,000 | Passes. |

No run had a false flag or a false fresh answer, and none that came to rest had a wrong total.

Two guesses were wrong. `choked` was expected to collapse for good while the switches were throttled. It recovered, and its four misses
came in the 0.6 s after the witnesses' throttle was lifted. `low-limit` had missed all 245 floods on a slower day, and missed none here,
so whether it collapses depends on the machine.

## The three new scenarios

Each aims at a way in which a detector that sends only heavy entries could go wrong.

- `decoys` gives every ingress 1,000 prefixes that stay under the threshold, each nine times its share of a real flood. They compete with
  the flood for room in what the ingress sends. Bursts of 1,500 larger floods then compete for the way back.
- `mirage` holds crowds at 0.9 times the threshold, while their counts are duplicated, reordered, heaped up by pauses, and sent again from
  old disks. Counting a little of a tick twice raises a false flag.
- `narrow-uplinks` fills each ingress's own link with a spray, so that saving and detection compete in a queue with no classes. It then
  throttles the aggregators.

Their limits come from the promises, and not from any run.
