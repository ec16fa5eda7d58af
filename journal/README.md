# Journal

Each file records one decision: the problem, the options and their numbers, the wrong guesses, and the choice. A file describes the
code of its day, so its figures and names may be out of date. The [manual](../README.md#documentation) describes today's.

The decisions in this folder still hold, at least in part. `replaced/` has those that [no longer do](#replaced-decisions), and `runs/` the [logs of runs](#logs-of-runs).
[bugs/](bugs/README.md) has one file for each bug that an outside check or a test has found.

## The protocol

| file | decision |
| --- | --- |
| [prior-work](prior-work.md) | Stamps and subscriptions come from sequenced multicast, and its agreement on gaps is left out. |
| [no-agreement](no-agreement.md) | Nothing is agreed, because sums commute and each stream has one writer. |
| [echo-is-not-an-acknowledgment](echo-is-not-an-acknowledgment.md) | An update is acknowledged when two witnesses have it on disk, and not when it returns stamped. |
| [streams-and-topics](streams-and-topics.md) | A life has one stream for all topics, so that a whole vector fits in one receipt. |
| [calls-in-order](calls-in-order.md) | Calls share an update only if they fit it whole, a long read lets ticks pass, and the spool is gone. |
| [signatures](signatures.md) | Frames are signed with AES-GMAC under one shared key. |
| [retiring-lives](retiring-lives.md) | A life that is saved to its end leaves all routine work, but is not forgotten. |
| [past-lives](past-lives.md) | Past lives were left out of vectors, images and logs wherever that was safe. **Extended** by retiring-lives. |
| [two-lost-disks](two-lost-disks.md) | After two lost disks, witnesses wait until every replica has answered and they hold all that it published, or an operator accepts the loss. |
| [lost-site](lost-site.md) | Two witnesses fence a lost third and seal, after which either recovers from the other alone. |
| [witness-memory](witness-memory.md) | A witness that cannot trim takes only what lets it trim, names its own lag, and writes vanished files again. |
| [recycled-log](recycled-log.md) | A log is written in whole blocks over an earlier one, past the page cache. The idle cost is traced to Progress and heartbeats, and not solved. |
| [shards](shards.md) | Shards are a layer above the protocol: one machine for each, behind one socket. |
| [changing-ingresses](changing-ingresses.md) | The list of replicas grows at its end while nodes run, and an id is never reused. |
| [growing-variables](growing-variables.md) | Variables are added and grown in a running cluster, by their counts alone. |
| [register](register.md) | The few things that must be agreed are cells at the witnesses, and the caller proposes. |
| [histories-and-marks](histories-and-marks.md) | Only a command begins a history, and replicas' marks show when folders are old. |
| [backup-and-restore](backup-and-restore.md) | A backup is one saved cut from any node that holds it, and a restore is one rename at each witness. |
| [whole-publishes](whole-publishes.md) | The updates of a call wait for each other before they are applied, so no disk or total has a part of one. |
| [probed-sizes](probed-sizes.md) | A size of datagram is used only while its probes come back. |

## The fast lane

| file | decision |
| --- | --- |
| [fast-lane](fast-lane.md) | Flags come from a second small protocol, which shares no frame, socket or thread with saving. |
| [signal-contents](signal-contents.md) | A signal holds a tick's largest entries, and states how much it leaves out. |
| [dated-tick](dated-tick.md) | The tick ends on the fast thread, is sorted once, and says in which 5 ms bins its counts passed. |
| [cold-tick](cold-tick.md) | Adds wait in 8 bytes, blocks are coded with vectors, and frames are filled across topics. |
| [lean-tick](lean-tick.md) | A tick is sorted as 8-byte words, and the last cut only speeds the choice of its signal. |
| [common-clock](common-clock.md) | One switch keeps the time, nodes carry it to the others, and the hosts' clocks measure lopsided paths. |
| [clocks-that-disagree](clocks-that-disagree.md) | Traffic that may be misdated counts for less, so clocks that disagree cost a flag and raise none. |
| [opposite-queues](opposite-queues.md) | Round trips cannot tell two standing queues from distance, so a flag behind them can be late. |
| [few-copies](few-copies.md) | Only replicas that lose frames get every repeat of a rise, and trunks need both ends' consent. |
| [starved-by-copies](starved-by-copies.md) | Any signal shows a meter that its leaves live, so a backlog no longer doubles its load. |
| [one-pipeline](one-pipeline.md) | One thread serves both lanes of a switch in shared batches, and only a rise waits for none. |
| [fewer-sends](fewer-sends.md) | A digest rides with the pages, and a switch passes one copy of each rise. |
| [real-time-heap](real-time-heap.md) | Threads in real time have a heap with no lock, and a wait for a core does not pass for a queue. |
| [address-space-lock](address-space-lock.md) | The fast thread keeps a reserve in its heap, since growing it could wait a second for a starved thread. |
| [cell-meter](cell-meter.md) | The meter sums whole bins in one cache line for each key, and misses its aim for speed. |
| [intervals](intervals.md) | A count has a stated interval, and proves a rate only in spans that hold all of it. |
| [sure-rate](sure-rate.md) | One model of windows, intervals and samples gives the sure rate. |
| [doubt-is-not-calm](doubt-is-not-calm.md) | Traffic that a stage loses is either bounded or a dated doubt of its ingress, and only proof ends an alert as calm. |
| [whole-subjects](whole-subjects.md) | Tables go by a digest together with its whole target, so equal digests do no harm. |

## Sums

| file | decision |
| --- | --- |
| [one-history](one-history.md) | Witnesses merge saved updates once and serve the sums. Aggregators only meter, and publishers keep the spare copy of their last updates. |
| [prompt-witnesses](prompt-witnesses.md) | Witnesses stalled while they waited for cores. They run in real time, in bounded turns, and their threads share one ring. |
| [rollups](rollups.md) | A rollup carries the low bits of totals, so a takeover has nothing to undo. |
| [fresh-reads](fresh-reads.md) | Aggregators answer from saved updates only, and prove it by asking the witnesses directly. |
| [missing-publishers](missing-publishers.md) | An answer is stale when most publishers are silent or hold counts back, and only a dated update is a sign of life. |
| [rates](rates.md) | A meter makes reports and the detector judges only those, whether they come from its own node or an aggregator. |
| [dozing](dozing.md) | A replica leaves frames that can wait in a second socket until its next tick. |
| [one-wake-up](one-wake-up.md) | The fast thread publishes a light tick itself, and a reader takes in its own reply. |
| [divided-meter](divided-meter.md) | An aggregator's keys are in four sectors, which threads share only in a heavy turn. |
| [c-forwarding-plane](c-forwarding-plane.md) | C gets the detector's flags as bits, and followed totals from a thread of their own. |
| [spray-gives-way](spray-gives-way.md) | A heavy tick that has waited for a core sends a quarter of what it could of its backlog. |
| [one-owner](one-owner.md) | The fast thread owns the publisher of a replica that takes no updates, in place of standing in for the first. |
| [fixed-cost-of-a-tick](fixed-cost-of-a-tick.md) | The fast thread takes the first one's light turns too. `epoll`, huge pages and prefetching gain nothing. |
| [light-stream](light-stream.md) | The switch sends in three classes, and acknowledgments are split by blocks of publishers. |
| [encryption](encryption.md) | Frames are encrypted past their header where they are signed, and stay plain on disk. |
| [idle-cost](idle-cost.md) | A draft lets an idle cluster rest, with heartbeats that need no write. |
| [slow-reads](slow-reads.md) | Why reads were late on a slower machine: folds, the lock, time slices and proofs. |
| [where-the-cores-go](where-the-cores-go.md) | Half of `kestrel`'s time is the kernel's, and three more drafts gained nothing. |
| [heavier-loads](heavier-loads.md) | A larger socket and unequal parts let four times the load be saved. Where the other heavy scenarios stand. |
| [wide-gcm](wide-gcm.md) | A cipher of our own for processors without AVX-512. |
| [digest](digest.md) | One witness tells each block of publishers their stamps and what all three disks have. It replaces the echo and [one-receipt-a-tick](replaced/one-receipt-a-tick.md). |
| [local-reads-in-order](local-reads-in-order.md) | A local read of sums is refused while it lacks anything that an earlier answer showed. |

## Failure and overload

| file | decision |
| --- | --- |
| [repair](repair.md) | A gap in the stamps gets one request, and what is still missing is asked for by identity. |
| [partitions-between-hosts](partitions-between-hosts.md) | A node that cannot hear the witnesses' switch asks them to use its own as well. |
| [far-and-narrow](far-and-narrow.md) | Snapshots and rollups are pulled at one measured pace, so that far nodes and narrow links catch up. |
| [standby-leaf](standby-leaf.md) | A replica keeps a standby leaf, and neighbours suppress each other's requests. |
| [starved-switch](starved-switch.md) | A switch that is short of processor time slows down, and does not drop what it has stamped. |
| [credit](credit.md) | A publisher may have a floor unsaved, and what it had saved lately. It halves a tick when many of its own frames are lost or late. |
| [marginal-failovers](marginal-failovers.md) | Why three failovers passed only with their own seeds. |
| [backing-off](backing-off.md) | Hellos, probes, detours and repairs slow down in trouble, and do not add to it. |
| [late-acknowledgments](late-acknowledgments.md) | A publisher doubts its way sooner, repeats are bounded, and the window no longer misreads resends. |
| [storms](storms.md) | Five feedback loops in repair were broken. **Partly replaced** by standby-leaf, which removed its promises between neighbours. |
| [overload](overload.md) | A node that is behind holds its timers, and publishers lengthened their ticks. **Partly replaced** by heavy-first, which removed the longer ticks. |
| [sick-witnesses](sick-witnesses.md) | A witness that cannot write counts as missing, so the other two go on. |
| [giving-data-up](giving-data-up.md) | Only an explicit act that names its shards gives saved data up. |
| [background-copies](background-copies.md) | A node takes a change first, and stores its copy in the background. |
| [witnesses-apart](witnesses-apart.md) | Witnesses that cannot hear each other overhear the Progress that the switches bring. |
| [copied-folders](copied-folders.md) | A witness's folder records its inodes and birth times, so that a copy counts as lost. |
| [sieve](sieve.md) | A spray's weights are added up in buckets, and only the heavy keys are sorted. An overloaded replica says so. |
| [small-clusters](small-clusters.md) | New clusters get aggregators and sums from 12 replicas on. |
| [takers-steady-path](takers-steady-path.md) | A taker merges in timed turns, from trains of several frames, into a queue that is divided by key. |
| [running-out-of-memory](running-out-of-memory.md) | A call takes its memory before it changes anything, and a test fails each allocation in turn. |

## Regions

| file | decision |
| --- | --- |
| [planning-regions](planning-regions.md) | The operator states places and round trips, and `init` plans each region's core for ordinary servers. |
| [regional-ways](regional-ways.md) | Each region has its own ways in the fast lane, and all share the hosts' time. |
| [regional-sums](regional-sums.md) | Each region judges the world's sum, from the greatest of each region's growing sums. |
| [saving-between-regions](saving-between-regions.md) | Switches import from each other, each region has a speaker, and credits and repairs cover a journey. |
| [far-rollups](far-rollups.md) | Rollups have spare pages, and their sender, their pace and reads follow the distance. |
| [operating-regions](operating-regions.md) | One declared distance enters every wait, and `status` names a cut once. |
| [world-at-full-load](world-at-full-load.md) | Needless repeats of rises, and the benchmark's own delay, were most of a map's cost. |
| [light-keys-on-a-map](light-keys-on-a-map.md) | A meter leaves light records out before it sums, and a carpet's keys rest by their traffic's date. |
| [separate-machines](separate-machines.md) | Real clocks, cuts and losses of power, and what a host's clock is assumed to be. |

## Speed

| file | decision |
| --- | --- |
| [alternative-designs](alternative-designs.md) | Six ways to spare a subscriber work were weighed. Its verdict on merging in two steps was **replaced** by rollups. |
| [lazy-merge](lazy-merge.md) | Entries are queued, and added to the totals a million at a time. |
| [coding](coding.md) | Keys are Elias-Fano coded, in groups by the size of their counts. |
| [cold-caches](cold-caches.md) | A subscriber prefetches all that a batch of updates will touch, because it wakes with cold caches. |
| [sparse-rollups](sparse-rollups.md) | A replica prefetches the keys of a sparse rollup, because applying it waited for memory. |
| [slowest-flags](slowest-flags.md) | The slowest flags came from the scheduler's groups, so a local cluster runs in one session with a higher weight. |
| [unseen-loads](unseen-loads.md) | Loads that nothing was tuned for were tried, and three faults that they showed were fixed. |
| [cold-pages](cold-pages.md) | The program's code and its real-time heap lie in huge pages. |
| [fresh-memory](fresh-memory.md) | Page faults were a carpet's largest cost, so its reports wait as frames. |
| [rollups-on-a-full-host](rollups-on-a-full-host.md) | A replica folds rollups in place of growing, and one that has stood still takes a whole one. |
| [when-cores-are-taken](when-cores-are-taken.md) | A host that loses most of its cores misses floods for lack of capacity, and a slow replica now completes its rollups. |
| [replica-leads](replica-leads.md) | What else was tried to make a replica's tick cheaper. |
| [library-calls](library-calls.md) | A lone publish leaves at once, and a long read waits for a rollup. |
| [capture-in-the-kernel](capture-in-the-kernel.md) | One program records frames and drops them, at tc's hook by default. |
| [policing](policing.md) | Every ingress passes the same share, which is the limit over the network's rate. |
| [fleet](fleet.md) | Across machines, leaves have two tiers, and all switches are used at once. |
| [fleet-storms](fleet-storms.md) | Hellos and copies of receipts must not grow with switches times shards. |
| [ordinary-datagrams](ordinary-datagrams.md) | A loss must not bring more datagrams, and two meters of three take one copy of a signal. |

## The detector

| file | decision |
| --- | --- |
| [carpets](carpets.md) | The fast thread only raises flags, another keeps the alerts while they are many, and the keys of a long list take turns. |
| [what-holds-a-ban](what-holds-a-ban.md) | An ingress's report is told apart from its blindness, and a linger must fit the inputs. |
| [rival-owners](rival-owners.md) | A replica with no witnesses learns through the fast lane that another may have its router, and stops flagging it. |
| [input-snapshot](input-snapshot.md) | Reports read a snapshot, and never wait for a busy input. |
| [sampling-noise](sampling-noise.md) | Each update states its sampling, and samples must prove a rate before it is flagged. |
| [saying-when-blind](saying-when-blind.md) | Each weakness is reported by the part that knows it, with a bound on what a rate can lack. |
| [traffic-sources](traffic-sources.md) | Sources were read at each tick, so that a backlog was not dated as a flood. **Partly replaced** by dating-inputs. |
| [dating-inputs](dating-inputs.md) | Inputs have their own thread, sFlow is dated by its exporter's uptime, and a replica counts before the witnesses answer. |
| [counting-once](counting-once.md) | A packet that sFlow or two interfaces deliver twice counts once or is refused, and unreadable floods are reported. **Partly replaced** by stating-sflow. |
| [longest-prefix-match](longest-prefix-match.md) | Addresses are matched against disjoint ranges, 32 at a time. |
| [prefix-list-loading](prefix-list-loading.md) | The prefix list is stored packed, since text loads too slowly. |
| [renumbering](renumbering.md) | A key never changes its prefix while the cluster runs, and a stopped cluster is renumbered to make room. |
| [guessing-less](guessing-less.md) | An input that can be read in two ways is refused, and a mirror is known by what it has carried. |
| [targets](targets.md) | Hosts and kinds of traffic have signals of their own, and borrow keys from the meter. A rise over `confirm_ms` proves a host's ban. |
| [whom-to-ban](whom-to-ban.md) | An address is banned on proof of its own rate, from the samples of all ingresses. |
| [leases](leases.md) | Routes are a desired state that every actor announces, under a lease. |
| [true-to-the-routers](true-to-the-routers.md) | The bridge reads ExaBGP's table before it changes anything, and is judged by FRR and GoBGP. |
| [actors-that-disagree](actors-that-disagree.md) | Only bans that all actors' rules allow are in force, and the host that banned also unbans. |
| [rules-for-parts](rules-for-parts.md) | Part of a tracked prefix can be allowed but not limited, and a backlog in the totals proves nothing. |
| [victims](victims.md) | Ingresses always keep a sample of packets, from which the actors name the victim. Its bans by share were **replaced** by whom-to-ban. |
| [stating-sflow](stating-sflow.md) | An exporter's hold is stated and not learned, and each exporter has one owner. |
| [flow-records](flow-records.md) | IPFIX and NetFlow share sFlow's clock and owners, and a flow counts from its first packet until its record arrives. |
| [responses](responses.md) | A diversion is a ban of each announced prefix, and only a response that drops nothing may cover more than a victim. |
| [witnesses-assign-keys](witnesses-assign-keys.md) | The register says which key a prefix has, and signals name the added ones. |
| [rules-with-prefixes](rules-with-prefixes.md) | While one `apply` changes both rules and prefixes, a doubtful flag needs both sets of rules, and bans change in one step. |
| [apply](apply.md) | The witnesses hold the texts of the cluster file and the rules, and nodes take the latest revision from whoever has it. |
| [orders-in-the-register](orders-in-the-register.md) | Only the register confirms an order, and an unban is an exemption for a stated time. |
| [true-records](true-records.md) | Bans rest on whole intervals, and each victim has a record of its whole attack. |
| [history](history.md) | Past attacks can be searched, and keep their rates and packets on bounded disk. |
| [terms-by-address](terms-by-address.md) | An address's limits and response come from one place. |
| [doubt-and-neighbours](doubt-and-neighbours.md) | Doubt about a host never counts against its neighbours. |
| [orders-as-given](orders-as-given.md) | An order is kept under the prefix that was typed. |
| [lives-of-flow-exporters](lives-of-flow-exporters.md) | A template or a rate belongs to one life and one scope of its exporter. |
| [records-of-attacks](records-of-attacks.md) | A record of an attack has its own traffic's figures. |
| [declared-owners](declared-owners.md) | The operator names each router's owner. A move is an apply, and the old owner passes on its last numbers. |
| [declared-measuring](declared-measuring.md) | A router's declaration decides its directions, rate and times. |
| [own-ring](own-ring.md) | An interface is read without libpcap, for merged segments, departures and long headers. |
| [prefix-versions](prefix-versions.md) | A starting replica learns when its copy of another shard's prefixes is old. |
| [bans-as-leases](bans-as-leases.md) | A ban is decided once, on a declared unit, and its linger runs only while its ingresses are heard. |
| [grants](grants.md) | An actor that is cut off starts no ban, and only every actor's word confirms an unban. The model broke the plan to confirm by a quorum and a wait. |
| [own-exabgp](own-exabgp.md) | An ExaBGP with any other source of routes is refused, in place of telling its routes apart. |
| [records-by-traffic-time](records-by-traffic-time.md) | Ingresses push dated samples, and records wait for all of them. |
| [routers-at-their-limits](routers-at-their-limits.md) | A router's stream is known by its socket, and what is kept for routers is bounded for each. |
| [room-for-records](room-for-records.md) | An actor records a bounded number of attacks, and the largest first. |
| [proofs-across-rules](proofs-across-rules.md) | A proof must hold under the rules of its traffic's time. |
| [wider-limits](wider-limits.md) | A wider limit subtracts only what narrower ones drop at the time of its reading. |

## The program

| file | decision |
| --- | --- |
| [http-server](http-server.md) | HTTP is served by libmicrohttpd, with a thread for each connection. |
| [access](access.md) | HTTP uses TLS off loopback, tokens have names and roles, and one HTTP library stays. |
| [local-cluster](local-cluster.md) | `up` holds blocks of ports outside the ephemeral range, so that a killed node gets its own back. |
| [packaging](packaging.md) | The library is static, CPack packs the tested build, and the deployment guide is run as a test. |
| [shared-library](shared-library.md) | C gets stamps and names, and a shared library that leaves `-ltallycast` as it was. |
| [safe-guest](safe-guest.md) | The library takes no signals and fails cleanly after a fork. Clocks, captures and routes are trusted only on evidence. |
| [ci-rounds](ci-rounds.md) | Folders are compiled as one, and work that only computes gets the cores that the clusters leave idle. |
| [layout](layout.md) | The detector has one namespace, and each of its layers a folder. The goal for its size was missed. |
| [tests-that-share-a-machine](tests-that-share-a-machine.md) | Each cluster test has its own network namespace, and those that time a short flood run alone. |
| [followed-variables](followed-variables.md) | Every replica follows the list of variables. |
| [versioned-prefix-changes](versioned-prefix-changes.md) | A change of prefixes names the version that its command saw. |
| [one-configuration](one-configuration.md) | The applied revision is the only configuration, and a starting node catches up before it takes a token. |
| [idempotency-keys](idempotency-keys.md) | `Idempotency-Key` is refused, since it could not be kept. |
| [changes-over-shards](changes-over-shards.md) | A change of prefixes adds before it retires, and has its room checked in every shard. |
| [counts-through-a-restore](counts-through-a-restore.md) | A replica passes its unsaved counts on to the run that follows a restore. |

## Evidence

| file | decision |
| --- | --- |
| [simulator](simulator.md) | The simulator checks totals at every step, and mutants show that it can fail. |
| [simulated-capacity](simulated-capacity.md) | Simulated processors, links and disks have finite rates, so that overload can be found. **Partly replaced** by stricter-simulator. |
| [stricter-simulator](stricter-simulator.md) | Every simulated datagram has a cost, and the bounds that had been eased are restored. |
| [simulated-sums](simulated-sums.md) | Each answer from an aggregator is checked through the vector that it claims. |
| [protocol-bugs](protocol-bugs.md) | Each bug of the protocol is listed, with what found it. |
| [spin-model](spin-model.md) | The models are kept small enough to search on every change. |
| [independent-check](independent-check.md) | The promises are checked from outside, on real processes, with totals that show what is in them. |
| [outside-assumptions](outside-assumptions.md) | Each belief about the kernel and the libraries was read against its manual. |
| [where-the-time-goes](where-the-time-goes.md) | The time of a flag in `kestrel`, beside its limit, and what each kind of thread does. |
| [maps](maps.md) | One pure function gives what lies between two nodes, to the benchmark, its judge and the simulator. |
| [benchmark-truth](benchmark-truth.md) | The benchmark works out the true totals without asking the system. |
| [benchmark-harness](benchmark-harness.md) | Load is drawn ahead and added on the replica's own thread, to keep the harness out of its figures. |
| [contradictions](contradictions.md) | Where two pages of the manual differ, the larger promise stands, and a shortfall is a bug. |
| [narrower-excuses](narrower-excuses.md) | Dead witnesses and slow totals excuse no flood in the benchmark, which shows how 0.3.0 fails. |
| [stricter-benchmark](stricter-benchmark.md) | Traffic is dated, clocks differ, and the judge refuses early flags, partial ticks and fresh answers that lack most publishers. |
| [throttle](throttle.md) | The benchmark can give one node a finite link, which favours none of its threads. |
| [summing-tier](summing-tier.md) | The brokers get three subscribers that sum, and face the benchmark's own judge. |

## Replaced decisions

| file | decision |
| --- | --- |
| [detector-view](replaced/detector-view.md) | `status` and `alerts` read the detector without stopping a lane. **Replaced** by carpets. |
| [cluster-identity](replaced/cluster-identity.md) | The witnesses draw the cluster's identity, and keep it in their folders. **Replaced** by histories-and-marks. |
| [many-meters](replaced/many-meters.md) | Four replicas metered for all. It was **removed**, because it could go blind in silence. |
| [signal-time](replaced/signal-time.md) | Ticks were dated on two switches' clocks. **Replaced** by common-clock. |
| [one-window](replaced/one-window.md) | Each publisher has one window of frames for each tick, which shrinks on a standing queue and never on loss alone. **Replaced** by credit. |
| [heavy-first](replaced/heavy-first.md) | Under overload a publisher sent its heavy entries at once, and drained the rest. **Replaced** by fast-lane and one-window. |
| [stand-in](replaced/stand-in.md) | A replica passed the stream on for its host's dead leaf. **Replaced** by standby-leaf. |
| [backlog](replaced/backlog.md) | Publishers lengthened their ticks while the network was full. **Replaced** by heavy-first. |
| [mixed-releases](replaced/mixed-releases.md) | A repair request ends as soon as it is filled. The mixed clusters that called for this are **no longer supported**. |
| [aggregator-cost](replaced/aggregator-cost.md) | An aggregator fills its buckets by runs, and answers short reads without waking its second thread. **Replaced** by one-history. |
| [detector](replaced/detector.md) | A leaky bucket chose the keys that got exact rates. **Replaced** by lazy-merge and cell-meter. |
| [moving-traffic](replaced/moving-traffic.md) | sFlow is dated by each exporter's own pace, so that traffic may move between routers. Some backlogs cannot be told from floods. **Replaced** by intervals and stating-sflow. |
| [changing-prefixes](replaced/changing-prefixes.md) | A new prefix claims a spare key through the cluster, so that no key has two meanings. Its reuse of keys was **replaced** by renumbering. The claims were **replaced** by witnesses-assign-keys. |
| [acting-once](replaced/acting-once.md) | A few actors recorded their bans in a replicated variable. **Replaced** by leases. |
| [peers](replaced/peers.md) | The brokers shared our generator, merge and detector, and were tuned before they were compared. **Replaced** by summing-tier. |
| [one-receipt-a-tick](replaced/one-receipt-a-tick.md) | Witnesses sent each block of publishers one receipt a tick. **Replaced** by digest. |
| [keeping-the-list](replaced/keeping-the-list.md) | The bridge keeps ExaBGP's list of routes until the routers are sent an update that is not its own. **Replaced** by own-exabgp. |
| [stored-proofs](replaced/stored-proofs.md) | Actors store proofs, and derive the bans from them. **Replaced** by bans-as-leases. |
| [lifted-for-good](replaced/lifted-for-good.md) | A proof remembers what rules have lifted. **Replaced** by bans-as-leases. |
| [stamped-files](replaced/stamped-files.md) | Each file names its revision, and nodes remember revoked tokens. **Replaced** by one-configuration. |
| [relocations](replaced/relocations.md) | A restore moves nodes, and makes no revision. **Replaced** by one-configuration. |
| [owners-by-trails](replaced/owners-by-trails.md) | Each datagram of an exporter counted once, under a grant or a claim. **Replaced** by declared-owners. |

## Logs of runs

| file | holds |
| --- | --- |
| [changed-tests-0.8.0](runs/changed-tests-0.8.0.md) | The outside check for 0.8.0 lists the tests that became weaker. A reading of the new code found a witness that could spin. |
| [changed-tests-0.12.0](runs/changed-tests-0.12.0.md) | The tests that changed in 0.12.0, and who checked them. |
| [changed-tests-0.13.0](runs/changed-tests-0.13.0.md) | A model reviewed the last changed tests of 0.13.0 and two fixes. Some tests are looser. |
| [outside-check-0.12.0](runs/outside-check-0.12.0.md), [outside-check-policing](runs/outside-check-policing.md) | Records of requests under faults, and attempts to make policing drop harmless traffic. |
| [figures-0.12.0](runs/figures-0.12.0.md) | The timed runs of 0.12.0, beside 0.9.2. |
| [figures-0.13.0](runs/figures-0.13.0.md) | The timed runs of 0.13.0, beside 0.9.2, and each target with what was measured. |
| [outside-check-0.13.0](runs/outside-check-0.13.0.md) | Records under faults, attempts to break routers and bans, and a review of the changed tests. |
| [release-checks-0.13.0](runs/release-checks-0.13.0.md) | Upgrades from earlier releases, packages, old scripts, seeds and a soak. |
| [stranger-0.13.0](runs/stranger-0.13.0.md) | A model that had not seen the project followed the manual from a fresh clone. |
| [changed-tests-0.9.2](runs/changed-tests-0.9.2.md) | The tests that became looser in 0.9.2, and the leads that are left. |
| [figures-0.2.0](runs/figures-0.2.0.md) | The design in which every replica took every update. |
| [figures-0.3.0](runs/figures-0.3.0.md) | The design in which flags waited on the stream of updates, on one machine. |
| [figures-0.4.0](runs/figures-0.4.0.md) | Every timed run of 0.4.0, the worse ones included. |
| [figures-0.5.0](runs/figures-0.5.0.md) | The timed runs of 0.5.0. |
| [figures-0.5.1](runs/figures-0.5.1.md) | The timed runs and seeds of 0.5.1. |
| [figures-0.6.0](runs/figures-0.6.0.md) | The timed runs, seeds and soak of 0.6.0. |
| [figures-0.6.1](runs/figures-0.6.1.md) | The timed runs, seeds and soak of 0.6.1. |
| [figures-0.7.0](runs/figures-0.7.0.md) | The timed runs of 0.7.0. |
| [figures-0.8.0](runs/figures-0.8.0.md) | The timed runs of 0.8.0, which saves Kestrel's whole load and misses the targets for reads. |
| [figures-0.9.0](runs/figures-0.9.0.md) | The timed runs of 0.9.0, beside those of earlier releases. |
| [figures-0.9.1](runs/figures-0.9.1.md) | What the fixes of 0.9.1 cost on the main benchmark. |
| [figures-0.9.2](runs/figures-0.9.2.md) | What the fixes up to 0.9.2 cost on two benchmarks. |
| [fleet-0.3.0](runs/fleet-0.3.0.md) | Release 0.3.0 on up to 100 machines, with the runs that collapsed. |
| [fresh-seeds](runs/fresh-seeds.md) | New seeds were run on the way to 0.4.0, and the failures that are still open are listed. |
| [independent-check-0.9.0](runs/independent-check-0.9.0.md) | The newer features, upgrades and changed tests are checked from outside, with one command to repeat it. |
| [independent-check-of-changed-tests](runs/independent-check-of-changed-tests.md) | The fault tests that 0.5.0 changed are compared with what they replaced. Three mutants had become weaker, and one test hides a repeat. |
| [independent-check-of-dated-ticks](runs/independent-check-of-dated-ticks.md) | The outside check through HTTP and the library found four kinds of false flag, one silent miss and no wrong total. |
| [independent-check-of-detection](runs/independent-check-of-detection.md) | The outside check for the fast lane, the window and bans, which takes a replica at its word about the sure rate. |
| [independent-check-of-sums](runs/independent-check-of-sums.md) | The outside check for sums, shards and overload, with what it found, a soak, and a review of changed fault tests. |
| [outside-check-clients-0.9.2](runs/outside-check-clients-0.9.2.md) | The outside check of clients, inputs and routes, and of programs written for 0.9.0. |
| [outside-check-core-0.9.2](runs/outside-check-core-0.9.2.md) | Recorded runs under faults, and four ways in which nodes stayed behind. |
| [outside-check-of-last-fixes-0.9.2](runs/outside-check-of-last-fixes-0.9.2.md) | Attempts to break the last fixes of 0.9.2. |
| [outside-check-tools-0.9.2](runs/outside-check-tools-0.9.2.md) | Upgrades from every release, and the operator's commands on separate hosts. |
| [outside-check-promises](runs/outside-check-promises.md) | A model that had not written it tried to break each promise in 0.10.0. |
| [outside-check-routers](runs/outside-check-routers.md) | A model that had not written it tried to break the declared routers in 0.10.0. |
| [outside-check-bans](runs/outside-check-bans.md) | A model that had not written it tried to break leases, grants and routes in 0.10.0. |
| [outside-check-records](runs/outside-check-records.md) | A model that had not written it tried to break the records of attacks in 0.10.0. |
| [outside-check-config](runs/outside-check-config.md) | A model that had not written it tried to break the one configuration in 0.10.0. |
| [outside-check-saving](runs/outside-check-saving.md) | A model that had not written it tried to break saving, interfaces and paths in 0.10.0. |
| [peers-0.3.0](runs/peers-0.3.0.md) | Release 0.3.0 against Valkey and NATS, with how to run the comparison. |
| [repro-0.6.0](runs/repro-0.6.0.md) | The finders' first scripts, run again on 0.6.0. |
| [repro-0.7.0](runs/repro-0.7.0.md) | The scripts for bugs 3001 to 3030, their replacements, and upgrades from four releases. |
| [repro-0.9.2](runs/repro-0.9.2.md) | All the finders' scripts, and the long recorded runs, before 0.9.2. |
| [seeds-0.5.0](runs/seeds-0.5.0.md) | Every failing seed of 0.5.0 is listed with its cause, and so are those that are open. |
| [seeds-0.9.2](runs/seeds-0.9.2.md) | Fresh seeds on 0.9.2. |
| [thirty-seeds](runs/thirty-seeds.md) | Each seed that failed on 0.3.0 is traced to its cause, and kept as a script. |
| [figures-0.10.0](runs/figures-0.10.0.md) | Release 0.10.0 against 0.9.2, with `swamped` and the first runs on maps. |
| [figures-0.11.0](runs/figures-0.11.0.md) | Shortened runs of 0.11.0 against 0.9.2, with sprays, carpets, a small cluster and maps. |
| [changed-tests-last](runs/changed-tests-last.md) | The tests that changed after the first whole run of 0.10.0. |
| [changed-tests-owners](runs/changed-tests-owners.md) | The tests that 0.10.0 removed or changed for routers' owners. |
| [changed-tests-flows](runs/changed-tests-flows.md) | The tests that 0.10.0 removed or changed for the decoding of flows. |
| [changed-tests-leases](runs/changed-tests-leases.md) | The tests that 0.10.0 removed or changed for leases. |
| [changed-tests-actors](runs/changed-tests-actors.md) | The tests that 0.10.0 removed or changed for grants and ExaBGP. |
| [changed-tests-records](runs/changed-tests-records.md) | The tests that 0.10.0 removed or changed for records of attacks. |
| [changed-tests-config](runs/changed-tests-config.md) | The tests that 0.10.0 removed or changed for the one configuration. |
| [changed-tests-saving](runs/changed-tests-saving.md) | The tests that 0.10.0 removed or changed for copied folders and whole publishes. |
| [changed-tests-paths](runs/changed-tests-paths.md) | The tests that 0.10.0 removed or changed for interfaces and paths. |
| [changed-tests-0.11-bans](runs/changed-tests-0.11-bans.md) | The tests that 0.11.0 changed for bans. |
| [changed-tests-0.11-routers](runs/changed-tests-0.11-routers.md) | The tests that 0.11.0 changed for routers. |
| [changed-tests-0.11-lanes](runs/changed-tests-0.11-lanes.md) | The tests that 0.11.0 changed for the ways of regions. |
| [changed-tests-0.11-meters](runs/changed-tests-0.11-meters.md) | The tests that 0.11.0 changed for the meters of regions. |
| [changed-tests-0.11-saving](runs/changed-tests-0.11-saving.md) | The tests that 0.11.0 changed for saving between regions. |
| [changed-tests-0.11-rollups](runs/changed-tests-0.11-rollups.md) | The tests that 0.11.0 changed for far rollups. |
| [changed-tests-0.11-spray](runs/changed-tests-0.11-spray.md) | The tests that 0.11.0 changed for sprays. |
| [changed-tests-0.11-carpet](runs/changed-tests-0.11-carpet.md) | The tests that 0.11.0 changed for carpets. |
| [changed-tests-0.11-operators](runs/changed-tests-0.11-operators.md) | The tests that 0.11.0 changed for operating regions. |
| [outside-check-regions](runs/outside-check-regions.md) | A model that had not written it recorded requests under regional faults in 0.11.0. |
| [outside-check-regional-flags](runs/outside-check-regional-flags.md) | A model that had not written it looked for false and missed flags on maps. |
| [changed-tests-0.11-other](runs/changed-tests-0.11-other.md) | The other tests that 0.11.0 changed. |
| [outside-check-core-0.14.0](runs/outside-check-core-0.14.0.md) | A model tested the core of 0.13.0 at its limits, and checked a record of requests. |
| [outside-check-connectors-0.14.0](runs/outside-check-connectors-0.14.0.md) | A model tested its clients and connectors. |
| [outside-check-operations-0.14.0](runs/outside-check-operations-0.14.0.md) | A model tested its operators' tools. |
| [review-operations-inputs-0.14.0](runs/review-operations-inputs-0.14.0.md) | A model tried to break the fixes of 0.14.0 for operations and inputs. |
| [review-routers-library-0.14.0](runs/review-routers-library-0.14.0.md) | The same for routers and the library. |
| [review-detection-bans-0.14.0](runs/review-detection-bans-0.14.0.md) | The same for detection and bans. |
| [figures-0.14.0](runs/figures-0.14.0.md) | 0.14.0 was timed beside 0.13.0. |
