# Journal

Each file records one decision: the problem, the options and their numbers, the wrong guesses, and the choice. A file describes the
code of its day, so its figures and names may be out of date. The [manual](../README.md#documentation) describes today's.

## The protocol

| file | decision |
| --- | --- |
| [prior-work](prior-work.md) | Stamps and subscriptions come from sequenced multicast, and its agreement on gaps is left out. |
| [no-agreement](no-agreement.md) | Nothing is agreed, because sums commute and each stream has one writer. |
| [echo-is-not-an-acknowledgment](echo-is-not-an-acknowledgment.md) | An update is acknowledged when two witnesses have it on disk, and not when it returns stamped. |
| [streams-and-topics](streams-and-topics.md) | A life has one stream for all topics, so that a whole vector fits in one receipt. |
| [signatures](signatures.md) | Frames are signed with AES-GMAC under one shared key. |
| [cluster-identity](cluster-identity.md) | The witnesses draw the cluster's identity, and keep it in their folders. **Partly replaced** by the rules in thirty-seeds. |
| [retiring-lives](retiring-lives.md) | A life that is saved to its end leaves all routine work, but is not forgotten. |
| [past-lives](past-lives.md) | Past lives were left out of vectors, images and logs wherever that was safe. **Extended** by retiring-lives. |
| [two-lost-disks](two-lost-disks.md) | The witnesses prove that saved updates are at none of them, and fetch those from a subscriber. |
| [shards](shards.md) | Shards are a layer above the protocol: one machine for each, behind one socket. |
| [changing-ingresses](changing-ingresses.md) | The list of replicas grows at its end while nodes run, and an id is never reused. |

## The fast lane

| file | decision |
| --- | --- |
| [fast-lane](fast-lane.md) | Flags come from a second small protocol, which shares no frame, socket or thread with saving. |
| [many-meters](many-meters.md) | With no aggregators, the switches of a large cluster choose four replicas to meter for all. |
| [signal-contents](signal-contents.md) | A signal holds a tick's largest entries, and states how much it leaves out. |
| [signal-time](signal-time.md) | A replica signs its estimate of two switches' clocks, which dates a tick and exposes a recording. |

## Sums

| file | decision |
| --- | --- |
| [rollups](rollups.md) | A rollup carries the low bits of totals, so a takeover has nothing to undo. |
| [fresh-reads](fresh-reads.md) | Aggregators answer from saved updates only, and prove it by asking the witnesses directly. |
| [rates](rates.md) | A meter makes reports and the detector judges only those, whether they come from its own node or an aggregator. |
| [dozing](dozing.md) | A replica leaves frames that can wait in a second socket until its next tick. |
| [light-stream](light-stream.md) | The switch sends in three classes, and acknowledgments are split by blocks of publishers. |

## Failure and overload

| file | decision |
| --- | --- |
| [repair](repair.md) | A gap in the stamps gets one request, and what is still missing is asked for by identity. |
| [partitions-between-hosts](partitions-between-hosts.md) | A node that cannot hear the witnesses' switch asks them to use its own as well. |
| [standby-leaf](standby-leaf.md) | A replica keeps a standby leaf, and neighbours suppress each other's requests. |
| [starved-switch](starved-switch.md) | A switch that is short of processor time slows down, and does not drop what it has stamped. |
| [one-window](one-window.md) | Each publisher has one window of frames for each tick, which shrinks on a standing queue and never on loss alone. |
| [backing-off](backing-off.md) | Hellos, probes, detours and repairs slow down in trouble, and do not add to it. |
| [heavy-first](heavy-first.md) | Under overload a publisher sent its heavy entries at once, and drained the rest. **Replaced** by fast-lane and one-window. |
| [storms](storms.md) | Five feedback loops in repair were broken. **Partly replaced** by standby-leaf, which removed its promises between neighbours. |
| [stand-in](stand-in.md) | A replica passed the stream on for its host's dead leaf. **Replaced** by standby-leaf. |
| [overload](overload.md) | A node that is behind holds its timers, and publishers lengthened their ticks. **Partly replaced** by heavy-first, which removed the longer ticks. |
| [backlog](backlog.md) | Publishers lengthened their ticks while the network was full. **Replaced** by heavy-first. |
| [mixed-releases](mixed-releases.md) | A repair request ends as soon as it is filled. The mixed clusters that called for this are **no longer supported**. |

## Speed

| file | decision |
| --- | --- |
| [alternative-designs](alternative-designs.md) | Six ways to spare a subscriber work were weighed. Its verdict on merging in two steps was **replaced** by rollups. |
| [lazy-merge](lazy-merge.md) | Entries are queued, and added to the totals a million at a time. |
| [coding](coding.md) | Keys are Elias-Fano coded, in groups by the size of their counts. |
| [cold-caches](cold-caches.md) | A subscriber prefetches all that a batch of updates will touch, because it wakes with cold caches. |
| [slowest-flags](slowest-flags.md) | The slowest flags came from the scheduler's groups, so a local cluster runs in one session with a higher weight. |
| [unseen-loads](unseen-loads.md) | Loads that nothing was tuned for were tried, and three faults that they showed were fixed. |
| [fleet](fleet.md) | Across machines, leaves have two tiers, and all switches are used at once. |
| [fleet-storms](fleet-storms.md) | Hellos and copies of receipts must not grow with switches times shards. |

## The detector

| file | decision |
| --- | --- |
| [detector](detector.md) | A leaky bucket chooses the keys that get exact rates. **Partly replaced** by lazy-merge, which removed its filter of residuals. |
| [sampling-noise](sampling-noise.md) | Each update states its sampling, and samples must prove a rate before it is flagged. |
| [saying-when-blind](saying-when-blind.md) | Each weakness is reported by the part that knows it, with a bound on what a rate can lack. |
| [traffic-sources](traffic-sources.md) | Sources are read at each tick, so that a backlog is never dated as a flood. |
| [longest-prefix-match](longest-prefix-match.md) | Addresses are matched against disjoint ranges, 32 at a time. |
| [prefix-list-loading](prefix-list-loading.md) | The prefix list is stored packed, since text loads too slowly. |
| [changing-prefixes](changing-prefixes.md) | A new prefix claims a spare key through the cluster, so that no key has two meanings. Its reuse of keys was **replaced** by renumbering. |
| [renumbering](renumbering.md) | A key never changes its prefix while the cluster runs, and a stopped cluster is renumbered to make room. |
| [guessing-less](guessing-less.md) | An input that can be read in two ways is refused, and a mirror is known by what it has carried. |
| [whom-to-ban](whom-to-ban.md) | An address is banned on proof of its own rate, from the samples of all ingresses. |
| [leases](leases.md) | Routes are a desired state that every actor announces, under a lease. |
| [acting-once](acting-once.md) | A few actors recorded their bans in a replicated variable. **Replaced** by leases. |
| [victims](victims.md) | Ingresses always keep a sample of packets, from which the actors name the victim. Its bans by share were **replaced** by whom-to-ban. |

## The program

| file | decision |
| --- | --- |
| [http-server](http-server.md) | HTTP is served by libmicrohttpd, with a thread for each connection. |
| [local-cluster](local-cluster.md) | `up` holds blocks of ports outside the ephemeral range, so that a killed node gets its own back. |
| [packaging](packaging.md) | The library is static, CPack packs the tested build, and the deployment guide is run as a test. |
| [ci-rounds](ci-rounds.md) | CI does all its computing first, and then lets the cluster tests of three builds share the machine. |
| [tests-that-share-a-machine](tests-that-share-a-machine.md) | Each cluster test has its own network namespace, and those that time a short flood run alone. |

## Evidence

| file | decision |
| --- | --- |
| [simulator](simulator.md) | The simulator checks totals at every step, and mutants show that it can fail. |
| [simulated-capacity](simulated-capacity.md) | Simulated processors, links and disks have finite rates, so that overload can be found. **Partly replaced** by stricter-simulator. |
| [stricter-simulator](stricter-simulator.md) | Every simulated datagram has a cost, and the bounds that had been eased are restored. |
| [simulated-sums](simulated-sums.md) | Each answer from an aggregator is checked through the vector that it claims. |
| [protocol-bugs](protocol-bugs.md) | Each bug of the protocol is listed, with what found it. |
| [thirty-seeds](thirty-seeds.md) | Each seed that failed on 0.3.0 is traced to its cause, and kept as a script. |
| [fresh-seeds](fresh-seeds.md) | New seeds were run on the way to 0.4.0, and the failures that are still open are listed. |
| [spin-model](spin-model.md) | The models are kept small enough to search on every change. |
| [independent-check](independent-check.md) | The promises are checked from outside, on real processes, with totals that show what is in them. |
| [independent-check-of-sums](independent-check-of-sums.md) | The same check for sums, shards and overload, with what it found, a soak, and a review of changed fault tests. |
| [independent-check-of-detection](independent-check-of-detection.md) | The same check for the fast lane, the window and bans, which takes a replica at its word about the sure rate. |
| [outside-assumptions](outside-assumptions.md) | Each belief about the kernel and the libraries was read against its manual. |
| [benchmark-truth](benchmark-truth.md) | The benchmark works out the true totals without asking the system. |
| [benchmark-harness](benchmark-harness.md) | Load is drawn ahead and added on the replica's own thread, to keep the harness out of its figures. |
| [narrower-excuses](narrower-excuses.md) | Dead witnesses and slow totals excuse no flood in the benchmark, which shows how 0.3.0 fails. |
| [throttle](throttle.md) | The benchmark can give one node a finite link, which favours none of its threads. |
| [peers](peers.md) | The brokers share our generator, merge and detector, and were tuned before they were compared. |

## Figures

| file | holds |
| --- | --- |
| [figures-0.4.0](figures-0.4.0.md) | Every timed run of 0.4.0, the worse ones included. |
| [figures-0.2.0](figures-0.2.0.md) | The design in which every replica took every update. |
| [figures-0.3.0](figures-0.3.0.md) | The design in which flags waited on the stream of updates, on one machine. |
| [fleet-0.3.0](fleet-0.3.0.md) | The same release on up to 100 machines, with the runs that collapsed. |
| [peers-0.3.0](peers-0.3.0.md) | The same release against Valkey and NATS, with how to run the comparison. |
