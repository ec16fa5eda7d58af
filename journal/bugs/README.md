# Bugs

Each file says how a bug was found, its cause, and what was done about it. `./dev open-bugs` runs the scripts of open bugs.

| number | bug | status |
| --- | --- | --- |
| 69 | [Answers pass as fresh while most replicas hold counts back](69-fresh-while-held-back.md) | fixed |
| 70 | [Totals go back after two witnesses lose their folders](70-totals-go-back.md) | fixed |
| 71 | [Totals split for good when the only holder of lost updates is cut off](71-totals-split-after-loss.md) | fixed |
| 72 | [A full or frozen disk stops a replica](72-spool-stops-replica.md) | fixed |
| 73 | [Twelve seeds of 100,000 fail, and witnesses keep too much memory](73-twelve-seeds.md) | partly fixed |
| 74 | [A backlog of sFlow flags and bans a host under its limit](74-late-sflow-bans.md) | fixed |
| 75 | [An actor that returns with old rules bans by them](75-actor-with-old-rules.md) | fixed |
| 76 | [One packet is counted by two inputs](76-counted-twice.md) | fixed |
| 77 | [A rule covers only a part of a tracked prefix](77-rule-covers-part-of-prefix.md) | fixed |
| 78 | [The backlog of a publisher that was briefly cut off bans a host](78-publishers-backlog-bans.md) | fixed |
| 79 | [A Flowspec rule for TCP flags resets FRR's session](79-flowspec-resets-frr.md) | fixed |
| 80 | [An unban withdraws the operator's own route](80-unban-takes-own-route.md) | fixed |
| 81 | [Routes differ from `bans` after ExaBGP reloads or restarts](81-routes-after-reload.md) | fixed |
| 82 | [A lifted route stays, and a router with no session goes unnamed](82-stranded-route.md) | fixed |
| 83 | [The script bans on one host and unbans on another](83-unban-on-other-host.md) | fixed |
| 84 | [Flowspec rules miss the attack](84-rules-that-miss.md) | fixed |
| 85 | [An output that cannot work is not named before an attack](85-outputs-that-cannot-work.md) | fixed |
| 86 | [A router that caps its samples hides a flood](86-capped-sampler.md) | fixed |
| 87 | [A flood in unread frames is missed in silence](87-unread-frames.md) | fixed |
| 88 | [Two routers pass for one, and loopback is mixed with other hosts](88-shared-agent-address.md) | fixed |
| 89 | [Prefix lists from spreadsheets are misread](89-misread-sheets.md) | fixed |
| 90 | [No rule pages when every replica is dead, and hardware offload stays on](90-no-page-for-dead-replicas.md) | fixed |
| 91 | [A CMake project in C alone cannot link](91-c-project-cannot-link.md) | fixed |
| 92 | [Traffic under the limit is flagged as it moves between ingresses](92-moving-traffic-flagged.md) | fixed |
| 93 | [A short stop of an ingress hides a flood in silence](93-short-stop-hides-flood.md) | fixed |
| 94 | [Four deaf replicas blind all the others](94-deaf-meters.md) | fixed |
| 95 | [A replica that restarts with no witness counts nothing, and passes for heard](95-unready-ingress.md) | fixed |
| 96 | [Junk for the fast lane starves the host](96-junk-starves-host.md) | fixed |
| 97 | [Lost frames, variables and reports go unreported](97-unreported-losses.md) | fixed |
| 98 | [Nothing says that real time was refused](98-real-time-refused.md) | fixed |
| 99 | [An unbanned host in a busy prefix is never banned again](99-unban-makes-immune.md) | fixed |
| 100 | [`attacks` shows a ban beside innocent neighbours](100-history-names-neighbours.md) | fixed |
| 101 | [One address of a tracked prefix cannot be allowed](101-allow-one-address.md) | fixed |
| 103 | [The page blackholes a prefix without asking](103-page-bans-unasked.md) | fixed |
| 104 | [A later publish is applied before an earlier one](104-calls-out-of-order.md) | fixed |
| 105 | [After a restart, dead publishers pass for live](105-dead-publishers-unnamed.md) | fixed |
| 106 | [A long read stops the ticks and passes as fresh](106-long-read-passes-as-fresh.md) | fixed |
| 107 | [A replica in C cannot learn of added or retired ingresses](107-no-reload-from-c.md) | fixed |
| 108 | [A far replica never installs a snapshot](108-far-replica-never-recovers.md) | fixed |
| 109 | [A restarted replica with many prefixes takes snapshot after snapshot](109-slow-snapshot.md) | partly fixed |
| 110 | [A witness that cannot recover grows without bound](110-witness-grows.md) | fixed |
| 111 | [A witness keeps nothing, and nothing is said](111-witness-keeps-nothing.md) | fixed |
| 112 | [A second order with the same `request` text does nothing](112-request-text-reused.md) | fixed |
| 113 | [A group's hold is ignored, an alert shows an old limit, and a later history is read](113-group-hold-ignored.md) | fixed |
| 114 | [The weakest promised floods are missed at full load](114-weakest-floods-missed.md) | fixed |
| 115 | [A group's sum is dropped beside the most keys, and too few rises are repeated](115-sum-key-out-of-range.md) | fixed |
| 116 | [A variable that is added to a cluster with totals stops every witness](116-added-variable-stops-witnesses.md) | fixed |
| 117 | [Every answer was stale, and `status` said that nothing was wrong](117-stale-and-nothing-wrong.md) | fixed |
| 118 | [`ingress add` and `retire` failed where the replicas embed the library](118-ingress-in-library-cluster.md) | fixed |
| 121 | [`status` and the probes blamed the wrong cause](121-status-blames-wrong-cause.md) | fixed |
| 122 | [Counts added while the first thread was stuck seemed never to arrive](122-test-tore-its-own-tick.md) | fixed |
| 123 | [Some simulated runs miss a flag or pass a bound on traffic](123-failing-seeds.md) | partly fixed |
| 124 | [Floods were missed on starved hosts while the state was `full` (also 135)](124-floods-missed-while-full.md) | fixed |
| 131 | [Old folders at two or three witnesses lose saved data in silence](131-old-folders.md) | fixed |
| 132 | [With one witness dead, restarting another stops all saving](132-restart-with-one-dead.md) | fixed |
| 133 | [Large carpets and sprays miss floods (also 134 and 143)](133-carpets-and-sprays-miss-floods.md) | partly fixed |
| 136 | [Unsigned stamps let someone on the path pass a late answer as fresh](136-unsigned-stamps.md) | fixed |
| 137 | [The threat model understated what the API token can do](137-threat-model-and-token.md) | fixed |
| 139 | [An unban script that fails is never run again](139-failed-unban-not-retried.md) | fixed |
| 140 | [A large cluster whose switches dropped datagrams collapsed for good](140-collapse-under-dropping-switches.md) | no longer shows |
| 141 | [Totals do not converge while every witness is dead](141-no-convergence-without-witnesses.md) | partly fixed |
| 142 | [Totals take over a second to converge after heavy loss](142-slow-convergence-after-loss.md) | partly fixed |
| 144 | [Traffic under the limit was flagged as it moved during a stall](144-moving-traffic-in-a-stall.md) | fixed |
| 147 | [A stop can drop counts, and the destructor says nothing](147-stop-drops-counts.md) | fixed |
| 148 | [Two diverged change files can spoil a key's claim](148-spoilt-claim.md) | fixed |
| 149 | [A forked or restored process repeats its nonces](149-fork-repeats-nonces.md) | fixed |
| 150 | [Memory grows with restarts](150-memory-grows-with-restarts.md) | open |
| 151 | [A witness that needs a snapshot under load may never catch up](151-witness-snapshot-under-load.md) | partly fixed |
| 152 | [A script or a JSON line is repeated when an actor stalls or dies](152-two-actors-run-one-unban.md) | partly fixed |
| 153 | [Keys that 0.3.0 reused can show wrong totals after a loss](153-reused-keys-after-partial-loss.md) | fixed |
| 154 | [An added ingress is never asked for repairs, and a retired one still is](154-peers-listed-once.md) | fixed |
| 155 | [A fresh answer does not name a publisher whose counts are late](155-open-seeds.md) | fixed |
| 161 | [Some checks are eased or excused (161 to 170, 172 and 173)](161-eased-checks.md) | partly fixed |
| 164 | [A spray delays flags on a link with a long queue and no classes](164-queues-with-no-classes.md) | open |
| 171 | [The test of an order at a paused actor waited before it checked](171-eased-check-of-paused-actor.md) | fixed |
| 201 | [One unreadable block hangs a witness at every start](201-bad-block.md) | fixed |
| 202 | [A new cluster takes over the totals of another cluster's folder](202-foreign-folder.md) | fixed |
| 203 | [Answers are fresh behind a known hole](203-fresh-behind-hole.md) | fixed |
| 204 | [Witnesses swap snapshots for ever over a hole that nobody can fill](204-snapshot-loop.md) | fixed |
| 205 | [`status` asks for `accept-loss`, which is refused](205-accept-loss-refused.md) | fixed |
| 206 | [After many restarts of replicas, a starting witness chokes its own link](206-vectors-choke.md) | fixed |
| 251 | [A folder with one log missing passes for whole](251-deleted-log.md) | fixed |
| 252 | [After the witnesses were rolled back, a running replica's answers went back](252-answers-go-back-after-rollback.md) | fixed |
| 253 | [Doing what `accept-loss` says destroys the only copy of saved updates](253-accept-loss-advice.md) | fixed |
| 254 | [`reshard` changed the topics of a library's variable named `traffic`](254-reshard-library-topics.md) | fixed |
| 255 | [Commands that root ran left files that no node could read](255-root-locks-nodes-out.md) | fixed |
| 256 | [After a full disk, `up` ran with no limit](256-up-drops-limits.md) | fixed |
| 257 | [A refused `up` spoiled the cluster file](257-refused-up-spoils-file.md) | fixed |
| 258 | [A capture plays again after a reboot](258-capture-after-reboot.md) | fixed |
| 259 | [Large reads of sums fail at 1% loss](259-large-reads-under-loss.md) | fixed |
| 260 | [One replica's large reads make another's stale](260-busy-reader-starves-others.md) | fixed |
| 261 | [A far replica with 2% loss never becomes ready](261-far-lossy-start.md) | fixed |
| 301 | [A cut-off aggregator keeps replicas from starting](301-cut-off-aggregator-blocks-start.md) | fixed |
| 302 | [A replica cut off from one core host gets no rollups](302-one-cut-freezes-own-totals.md) | fixed |
| 303 | [A replica on a narrow link fetches whole rollups for ever](303-narrow-link-loops.md) | fixed |
| 304 | [A cut-off aggregator has live publishers named as silent](304-stale-aggregator-names-all-silent.md) | fixed |
| 305 | [A replica with no path to the rollups' sender is never ready](305-unheard-sender-blocks-start.md) | fixed |
| 306 | [Answers stay fresh while an old hole is known](306-fresh-with-old-hole.md) | fixed |
| 307 | [A replica stays on a deaf leaf, and never tries the first tier](307-deaf-leaf.md) | fixed |
| 308 | [An aggregator asks for a detour through a switch that the witnesses cannot reach](308-dead-end-detour.md) | fixed |
| 401 | [A partial subscriber names nobody while it waits behind a hole](401-manifests-behind-hole.md) | fixed |
| 402 | [A restart of the aggregators hid any flood, with `full`](402-restart-of-aggregators-hides-flood.md) | fixed |
| 403 | [With two witnesses down, takers of updates and of sums hold different totals](403-split-totals.md) | fixed |
| 404 | [The only actor loses confirmed bans on an old folder](404-only-actor-on-old-folder.md) | fixed |
| 501 | [A publish that was applied ends as refused](501-applied-publish-called-refused.md) | fixed |
| 502 | [A replica that is a global crashes at exit](502-global-replica-crashes.md) | fixed |
| 503 | [Waiting publishes freeze a replica after an outage](503-waiting-publishes-stall-ticks.md) | fixed |
| 504 | [`alerts` said "No alerts." from a replica that was cut off](504-alerts-from-blind-replica.md) | fixed |
| 505 | [`top` gave zero traffic as fresh](505-top-gives-zero-as-fresh.md) | fixed |
| 506 | [`get` stopped at the first replica that lacked the prefix](506-get-stops-early.md) | fixed |
| 507 | [A publish with a repeated field or a NUL was acknowledged and half dropped](507-repeated-field.md) | fixed |
| 508 | [A meter with default options aborts the program](508-meter-without-callback.md) | fixed |
| 509 | [A flood that comes by `publish` is unseen while saving is down](509-published-flood-unseen.md) | fixed |
| 510 | [Retrying refused publishes raises a false alert](510-retry-flagged-as-flood.md) | fixed |
| 511 | [The manual's meter example crashes on return](511-meter-dies-before-replica.md) | fixed |
| 512 | [A meter's complete list lacked a key that was over its limit](512-list-omits-key-over-limit.md) | fixed |
| 513 | [A stopping replica passes for a working ingress](513-stopping-replica-passes-for-heard.md) | fixed |
| 514 | [`limits` did not see the prefix with the most packets](514-limits-miss-busiest-by-packets.md) | fixed |
| 515 | [Two shared meters on one variable get each other's reports](515-shared-meters-swap-reports.md) | fixed |
| 516 | [What is added during a stop is dropped](516-adds-during-stop.md) | fixed |
| 601 | [`limits` overlooked bursts, and its suggestion banned ordinary traffic](601-limits-overlook-bursts.md) | fixed |
| 602 | [Under sFlow, `limits` suggested less than the steady rate](602-limits-under-sflow.md) | fixed |
| 603 | [A pseudowire's frames counted for a stranger](603-pseudowire-counts-for-stranger.md) | fixed |
| 604 | [On `any`, frames with two tags counted for their source or for nobody](604-two-tags-on-any.md) | fixed |
| 605 | [Retiring a prefix voids its group](605-retiring-voids-group.md) | fixed |
| 606 | [A late duplicate of an sFlow datagram counted twice](606-late-duplicate-counts-twice.md) | fixed |
| 607 | [Exporters that send their batches together raise a false alert](607-aligned-batches.md) | fixed |
| 608 | [With many mirrors, copies counted for the collector](608-many-mirrors-count-for-collector.md) | fixed |
| 609 | [Lowering a limit flagged traffic that had ended](609-lower-limit-flags-old-traffic.md) | fixed |
| 610 | [A capture with two clocks played at once](610-two-clocks-play-at-once.md) | fixed |
| 611 | [A dead mirror passed for live while its port chattered](611-dead-mirror-passes-for-live.md) | fixed |
| 612 | [Under sFlow a group's limit was unprovable, with `full`](612-group-unprovable-with-full.md) | fixed |
| 613 | [sFlow beside capture hid floods far above the sure rate](613-sflow-beside-capture.md) | fixed |
| 614 | [A nested group that sets only a window removes the outer limit](614-nested-window-group.md) | fixed |
| 615 | [Offload below a bridge hid a flood](615-offload-below-a-bridge.md) | fixed |
| 616 | [Short sFlow headers hide bytes, and nothing is said](616-short-headers-unreported.md) | fixed |
| 617 | [`min_samples` hides every flood from an exporter that batches](617-min-samples-hides-flood.md) | fixed |
| 618 | [A VXLAN mirror to a tracked address was not reported](618-vxlan-mirror-unreported.md) | fixed |
| 619 | [Prefix lists lost prefixes without a word](619-prefix-lists-lose-prefixes.md) | fixed |
| 620 | [One group's long window kept every other alert alive](620-long-window-holds-other-alerts.md) | fixed |
| 621 | [An alert never ended at a replica whose rules differed](621-alert-never-ends-under-other-rules.md) | fixed |
| 622 | [`check` passes rules with which no replica can start](622-check-passes-bad-rules.md) | fixed |
| 623 | [A sub-agent that sent only counters made detection `blind`](623-counter-sub-agent-reads-as-blind.md) | fixed |
| 701 | [A replica that wakes from a pause carries out an old order](701-paused-replica-replays-order.md) | fixed |
| 702 | [A documented retry undoes a later order](702-retry-undoes-later-order.md) | fixed |
| 703 | [Replacing the script strands the old script's bans](703-new-script-strands-bans.md) | fixed |
| 704 | [An actor that returns from a cut or a pause undoes an unban](704-returning-actor-undoes-unban.md) | fixed |
| 705 | [An actor's old `bans` file overwrites the backup](705-old-file-overwrites-backup.md) | fixed |
| 706 | [Rules that lift a wide ban also free the victims inside it](706-lifted-wide-ban-frees-victims.md) | fixed |
| 707 | [One actor's outage merges separate attacks](707-outage-merges-attacks.md) | fixed |
| 708 | [A long `alert_only` list locks up the actors](708-long-opt-out-list.md) | fixed |
| 709 | [Flowspec discards the victim's own clients](709-flowspec-drops-clients.md) | fixed |
| 710 | [A slow ban script finishes after its own unban](710-ban-script-outlives-unban.md) | fixed |
| 711 | [An actor with old rules erases a confirmed ban](711-old-rules-erase-ban.md) | fixed |
| 712 | [Nothing pages while cut-off witnesses save nothing](712-no-page-when-nothing-is-saved.md) | fixed |
| 713 | [With many routers an unban waits for minutes](713-many-routers-delay-unban.md) | fixed |
| 714 | [A stalled log volume takes every route away](714-stalled-log-drops-routes.md) | fixed |
| 715 | [After a route refresh no ban reaches the router](715-route-refresh-freezes-routes.md) | fixed |
| 716 | [Scripts that wait their turn are not reported](716-script-backlog-unreported.md) | fixed |
| 717 | [A victim gets more than four Flowspec rules](717-more-than-four-rules.md) | fixed |
| 751 | [An order is confirmed from one disk, and lost with it](751-order-on-one-disk.md) | fixed |
| 752 | [In a partition `unban --all` is confirmed and a ban stays](752-unban-all-in-partition.md) | fixed |
| 753 | [With the default route tracked, a stranger's address can be banned by hand](753-default-route-lets-stranger-be-banned.md) | fixed |
| 754 | [With `inside`, a sender picked who was counted and banned (also 138)](754-tunnel-packet-picks-its-victim.md) | fixed |
| 755 | [Short sFlow frames that claimed 9,216 bytes got a host banned (also 146)](755-short-frames-claim-jumbo.md) | fixed |
| 756 | [One lossy ingress ended a live alert, and the sure rate was false (also 145)](756-lossy-ingress-ends-live-alert.md) | fixed |
| 757 | [The API token could write the actors' table, and was sent to every ingress](757-token-writes-actors-table.md) | fixed |
| 758 | [Several ExaBGPs on one pipe each lack routes](758-exabgps-split-one-pipe.md) | fixed |
| 759 | [A ban script that is cut short is never run again](759-ban-script-cut-short.md) | fixed |
| 760 | [After an actor's restart a reload no longer changes the bans in force](760-reload-ignores-old-wishes.md) | fixed |
| 761 | [Victims past an ingress's quota are never banned](761-victims-past-quota.md) | fixed |
| 762 | [A renamed interface stayed captured](762-renamed-interface-stays-captured.md) | fixed |
| 763 | [sFlow datagrams that were cut short lost samples, with `full`](763-cut-datagrams-lose-samples.md) | fixed |
| 764 | [Two samplers with one source id showed drops that never happened](764-shared-source-id-false-drops.md) | fixed |
| 765 | [Routers that wrote the agent address `::` were taken for one](765-agent-address-unspecified.md) | fixed |
| 801 | [Lowering `datagram_bytes` leaves the cluster down](801-lower-datagram-size.md) | fixed |
| 802 | [Adding aggregators blinded a cluster of over 64 replicas](802-adding-aggregators-blinds.md) | fixed |
| 803 | [`up` discarded an edited `data_dir`, and served fresh zeros](803-up-forgets-folders.md) | fixed |
| 804 | [A resharded or renumbered cluster started on missing folders](804-rebuilt-cluster-on-missing-folders.md) | fixed |
| 805 | [`reshard` and `renumber` took their own old output for the live folders](805-rebuild-takes-own-output.md) | fixed |
| 806 | [`reshard` accepted a running cluster](806-reshard-while-running.md) | fixed |
| 807 | [A backup from before an earlier restore hangs a witness, and then the others](807-diverged-backup.md) | fixed |
| 808 | [`reload` and `status` pass a host with an old cluster file](808-host-on-old-cluster-file.md) | fixed |
| 809 | [A capture is miscounted after an ingress is added or retired](809-capture-after-ingress-change.md) | fixed |
| 810 | [A second upgrade brings back a lifted ban](810-second-upgrade-revives-ban.md) | fixed |
| 811 | [Renumbering during an upgrade from 0.2.0 unbans the wrong address](811-renumber-unbans-wrong-address.md) | fixed |
| 812 | [`renumber` with an old change file forgets a total](812-renumber-forgets-readded-prefix.md) | fixed |
| 813 | [Retiring an allowed host makes its traffic raise alerts](813-retiring-allowed-host.md) | fixed |
| 814 | [After a restore, replicas exit as if they had been replaced](814-restore-stops-replicas.md) | fixed |
| 815 | [Renumbering gives a new prefix a retired one's total](815-restore-gives-reused-key-old-total.md) | fixed |
| 901 | [One deeply nested JSON body crashed a node](901-nested-json.md) | fixed |
| 902 | [Abandoned `/v1/cluster` calls piled up until publishes were refused](902-cluster-calls-pile-up.md) | fixed |
| 903 | [An actor whose clock is behind revives old bans](903-clock-behind-revives-bans.md) | fixed |
| 904 | [Strangers' idle connections ended a witness under a low limit on files](904-idle-connections-end-witness.md) | fixed |
| 905 | [Strangers' idle connections used up an actor's threads](905-idle-connections-end-actor.md) | fixed |
| 906 | [A moving carpet swamps the actors](906-moving-carpet-swamps-actors.md) | fixed |
| 907 | [A long group or allow list stalls the actors](907-long-exempt-list.md) | fixed |
| 908 | [After one failed write, a node never logged again](908-log-dies.md) | fixed |
| 909 | [A refused reload applies half of the rules](909-refused-reload-half-applied.md) | fixed |
| 910 | [Refused bodies took gigabytes](910-bodies-take-memory.md) | fixed |
| 951 | [Unban lifts the wrong ban](951-unban-lifts-wrong-ban.md) | fixed |
| 952 | [Clicks on Unban are lost](952-unban-clicks-lost.md) | fixed |
| 953 | [A wrong token can lock the tab](953-wrong-token-locks-tab.md) | fixed |
| 954 | [The page shows zero traffic as fresh](954-page-shows-zero-as-fresh.md) | fixed |
| 955 | [An older alert's button gives a later attack's packets](955-pcap-of-later-attack.md) | fixed |
| 956 | [A ban that is shown as failed takes effect later](956-failed-ban-takes-effect.md) | fixed |
| 957 | [Smaller faults of the page](957-smaller-page-faults.md) | fixed |
| 1001 | [Of several captures with one start file, only one played](1001-shared-start-file.md) | fixed |
| 1011 | [After two lost folders, witnesses wait for an update that is never sent](1011-unsent-update.md) | fixed |
| 1012 | [Removing a running witness's folder makes it exit](1012-removed-folder.md) | fixed |
| 1014 | [`accept-loss` cuts off a snapshot that is arriving](1014-accept-loss-aborts-fetch.md) | fixed |
| 1015 | [After a switch's pause, a partial subscriber takes dead publishers for live](1015-manifests-at-paused-switch.md) | fixed |
| 1031 | [Routers that sent their samples once a second hid a steady flood](1031-slow-exporters-hide-flood.md) | fixed |
| 1032 | [After a router rebooted, its sFlow at two replicas counted twice](1032-rebooted-router-counts-twice.md) | fixed |
| 1033 | [Sampling in both directions counted twice for a prefix with many hosts](1033-both-directions-count-twice.md) | fixed |
| 1034 | [When sampling on arrival was turned off, departures were thrown away](1034-arrival-sampling-off-blinds.md) | fixed |
| 1035 | [Nothing makes a replica's folder](1035-replica-folder-never-made.md) | fixed |
| 1036 | [With routers that batch, floods above the sure rate were missed](1036-batches-make-sure-rate-false.md) | fixed |
| 1037 | [An uptime in whole seconds thinned a flood to a tenth](1037-whole-seconds-thin-flood.md) | fixed |
| 1038 | [0.9 of the limit was flagged as it moved between routers that batch](1038-moving-between-batching-routers.md) | fixed |
| 1039 | [A replica that shared one port's samples with another dropped all of that router's](1039-shared-port-drops-whole-router.md) | fixed |
| 1040 | [An ingress that restarted within 300 ms hid a flood, with `full`](1040-quick-ingress-restart-hides-flood.md) | fixed |
| 1041 | [Counts fetched in `before_tick` land in one bin](1041-hook-counts-in-one-bin.md) | fixed |
| 1042 | [With sFlow at two replicas, a restart or pause of one raised a false alert (also 1146 and 1150)](1042-twin-restart-false-alert.md) | fixed |
| 1051 | [After ExaBGP stalls, a ban replaces the operator's own route](1051-stalled-exabgp-loses-own-route.md) | fixed |
| 1052 | [A reload that adds an actor undoes an unban](1052-new-actor-undoes-unban.md) | fixed |
| 1053 | [A steep burst passes for a flood under a raised limit](1053-old-limit-bans-burst.md) | fixed |
| 1054 | [An unban withdraws the operator's own blackhole](1054-unban-withdraws-own-blackhole.md) | fixed |
| 1055 | [With no outputs, `unban --all` lifts nothing](1055-unban-all-while-watching.md) | fixed |
| 1056 | [A former leader with old rules logs unbans for ever](1056-two-leaders-log-for-ever.md) | fixed |
| 1057 | [After `accept-loss`, the replicas that started during the wait stay unready](1057-accept-loss-strands-nodes.md) | fixed |
| 1058 | [Raising `mbps` lifts a ban that `pps` justified](1058-raising-other-limit-lifts-ban.md) | fixed |
| 1059 | [One witness's folder from before `accept-loss` makes every replica exit](1059-folder-before-accepted-loss.md) | fixed |
| 1071 | [One refused publish makes steady traffic a flood](1071-refusal-makes-false-flood.md) | fixed |
| 1072 | [Witnesses that wait for their folders miss their return, and then overwrite them](1072-returned-folders.md) | fixed |
| 1081 | [An unban of a flood's victim is confirmed through a backup that cannot hold it](1081-backup-holds-no-unban-of-flood.md) | fixed |
| 1082 | [Every reload bans again an address whose ban has ended](1082-reload-revives-ended-ban.md) | fixed |
| 1083 | [A relative script path leaves the actors at odds](1083-relative-script-path.md) | fixed |
| 1084 | [Going back to 0.4.0 by the changelog left the actors' replicas unready](1084-no-way-back-to-0-4-0.md) | fixed |
| 1085 | [An actor that missed a reload briefly lifts the bans made while it was away](1085-returning-actor-lifts-newer-bans.md) | fixed |
| 1086 | [After a script was renamed, the advice of `status` lifted a ban that should stand](1086-advice-lifts-live-ban.md) | fixed |
| 1091 | [With two collectors, quiet ports and routers of many ports counted twice (also 1096)](1091-ports-count-twice.md) | fixed |
| 1092 | [Labelled IPv6 in cut frames was not counted](1092-cut-ipv6-under-labels.md) | fixed |
| 1093 | [Both directions counted twice when a router sent them port by port](1093-both-directions-in-runs.md) | fixed |
| 1094 | [Other routers' pauses hid a prompt router's short floods](1094-quiet-routers-hide-short-floods.md) | fixed |
| 1095 | [A labelled flood could choose not to be counted](1095-labelled-flood-hides-itself.md) | fixed |
| 1101 | [A long local read never returns when the replica is stopped](1101-long-read-hangs-at-stop.md) | fixed |
| 1102 | [A dead or restarted aggregator hid the blindness that the live ones reported](1102-dead-aggregator-hides-blindness.md) | fixed |
| 1103 | [After refused publishes, the next accepted ones blind the whole ingress](1103-retry-blinds-ingress.md) | fixed |
| 1104 | [A dead shard's refusals hide floods that are published in a sound one](1104-dead-shard-hides-floods.md) | fixed |
| 1121 | [A second `reshard` after an undo starts on the first attempt's folders](1121-redo-adopts-abandoned-folders.md) | fixed |
| 1122 | [After an upgrade the unban script runs on the wrong host](1122-upgrade-unbans-on-wrong-host.md) | fixed |
| 1123 | [A restore leaves a newer change file on the hosts, and the next addition stops every replica](1123-restore-leaves-newer-change-file.md) | fixed |
| 1124 | [A retired replica whose host missed the file goes on counting, and `reload` and `status` pass](1124-retired-replica-runs-on-unseen.md) | fixed |
| 1125 | [`up` with rules that do not fit rewrites the cluster's files](1125-refused-up-keeps-bad-rules.md) | fixed |
| 1126 | [A script that is first named during an upgrade from 0.3.0 is never told of the bans in force](1126-script-added-in-upgrade-never-told.md) | fixed |
| 1127 | [`check` passes cluster files with which a node cannot start](1127-check-passes-port-clash.md) | fixed |
| 1128 | [An upgrade from 0.3.0 with a Flowspec rule out erases every ban by hand](1128-flowspec-record-wipes-bans-by-hand.md) | fixed |
| 1141 | [After a reload during a flood, `tallycast_alert` stays 1](1141-alert-series-stuck-after-reload.md) | fixed |
| 1142 | [A router that sampled both ways counted twice across sub-agents or a bundle](1142-both-ways-across-sub-agents.md) | fixed |
| 1143 | [After a rolling restart of the actors, the history shortens an attack](1143-history-shortens-attack.md) | fixed |
| 1144 | [Lengths that only the sender states ban a tracked host or prefix](1144-claimed-bytes-ban-tracked-host.md) | fixed |
| 1145 | [Once an attack has had a ban, `status` never says that it goes on unbanned](1145-unbanned-flood-unreported-after-first-ban.md) | fixed |
| 1147 | [An attack stays active after its prefix is put on the allow list](1147-allowed-prefix-attack-never-ends.md) | fixed |
| 1148 | [A short outage of the flood's ingress undoes an unban](1148-ingress-outage-undoes-unban.md) | fixed |
| 1149 | [With ExaBGP's `rate-limit`, a ban soon after its unban never reaches the router](1149-reban-lost-under-rate-limit.md) | fixed |
| 1161 | [The flood after an unbanned one gets a blackhole](1161-blackhole-after-watching.md) | fixed |
| 1162 | [After one unban, a neighbour's flood under `alert_only` is banned later](1162-alert-only-neighbour-banned-later.md) | fixed |
| 1163 | [An actor's wall clock lengthens every attack in the history](1163-skewed-clock-lengthens-attack.md) | fixed |
| 1164 | [An unbanned Flowspec rule returns with the next flood of another kind](1164-unbanned-filter-returns.md) | fixed |
| 1165 | [A trickle through a mirror that cuts frames stops every ban for published counts](1165-cut-mirror-blocks-ban-of-counts.md) | fixed |
| 1166 | [When two hosts hold one ban, one runs its unban script twice](1166-unban-runs-twice-with-two-holders.md) | fixed |
| 1171 | [After an outage, a restarted subscriber names nobody while publishers hold counts back](1171-resent-updates-pass-for-new.md) | fixed |
| 1172 | [A replica that takes sums, near its switch and far from the aggregator, adopted no rollup](1172-sums-near-switch-far-from-aggregator.md) | partly fixed |
| 1173 | [With every switch down, a distant replica that takes sums needs over 1 s to converge](1173-far-sums-converge-late-with-no-switch.md) | partly fixed |
| 1191 | [`reshard` and `renumber` fail across file systems](1191-reshard-across-file-systems.md) | fixed |
| 1192 | [A witness accepts a folder from before a restore](1192-abandoned-history-merges.md) | fixed |
| 1193 | [`status` says that updates are still saved while none is](1193-status-says-still-saved.md) | fixed |
| 1201 | [A stale list of alerts can keep an attack active for good](1201-stale-alert-reopens-attack.md) | fixed |
| 1211 | [A restarted actor that is also the ingress bans an unbanned flood again](1211-restarted-ingress-bans-again.md) | fixed |
| 1212 | [With an ingress dead, the next flood passes for the unbanned one](1212-next-flood-passes-for-unbanned.md) | fixed |
| 1213 | [Five seconds of lost sFlow undo an unban](1213-lost-samples-undo-unban.md) | fixed |
| 1214 | [Allowing a prefix for a moment undoes an unban](1214-brief-allowing-undoes-unban.md) | fixed |
| 1215 | [A steady flood drops out of the evidence if its batches take some milliseconds to send](1215-paced-batches-pass-for-lulls.md) | fixed |
| 1216 | [Departures that give no input port count twice](1216-departures-with-no-input.md) | fixed |
| 1217 | [A port that moves to another bundle counts twice](1217-port-changes-bundle.md) | fixed |
| 1218 | [A small router that samples only arrivals loses half of a flood](1218-arrivals-pass-for-departures.md) | fixed |
| 1219 | [The sure rate is false if a batch takes some milliseconds to send](1219-false-sure-rate-of-paced-batches.md) | fixed |
| 1231 | [A long dated backlog raised an alert at a replica that takes sFlow](1231-long-backlog-pressed-together.md) | fixed |
| 1232 | [A large dated publish took on the times of the calls beside it](1232-large-backlog-loses-its-date.md) | fixed |
| 1233 | [Totals stay split if the aggregators restart while two witnesses are down](1233-no-tail-without-aggregator.md) | fixed |
| 1234 | [An alert names an allowed address as its victim](1234-allowed-address-named-as-victim.md) | fixed |
| 1251 | [Removing an `allow` entry bans a finished flood if an actor has restarted](1251-allow-removed-after-restart.md) | fixed |
| 1252 | [An order was confirmed by an unsaved write to the backup](1252-order-confirmed-by-unsaved-backup.md) | fixed |
| 1253 | [Behind a proxy between nodes, an order that took effect gets 503](1253-proxy-turns-unknown-into-refused.md) | fixed |
| 1271 | [A backlog with true times got a host banned during the alert of a harmless burst](1271-backlog-bans-during-alert.md) | fixed |
| 1272 | [Past 8,192 entries in a tick, calls lost their times](1272-dated-calls-lose-times.md) | fixed |
| 1273 | [Publishes that waited piled up, though each gave its age](1273-age-counts-from-handling.md) | fixed |
| 1274 | [Spans of 20 to 100 ms hid short floods under a false sure rate](1274-spans-thin-floods-unreported.md) | fixed |
| 1275 | [With the witnesses dead, a replica that takes some topics never gets what an aggregator has](1275-partial-replica-asks-no-aggregator.md) | fixed |
| 1276 | [Retries with true times got innocent hosts banned after an outage](1276-dated-retries-ban-innocents.md) | fixed |
| 1277 | [With two witnesses dead, a distant replica that takes sums needs over a second to converge](1277-far-tail-is-slow.md) | partly fixed |
| 1278 | [After a cut between two distant sites, a replica beside its switch repairs slowly](1278-repair-from-a-far-site.md) | open |
| 1291 | [A dead mirror in a tunnel passed for live if the collector's own address was tracked](1291-dead-tunnel-passes-for-live.md) | fixed |
| 1292 | [An interface that was down for under 500 ms lost a flood in silence](1292-short-flap-leaves-no-lapse.md) | fixed |
| 1293 | [Clients' connections locked the actors out of an ingress](1293-clients-lock-actors-out.md) | fixed |
| 1294 | [No rule paged in a library's cluster while nothing was saved](1294-no-page-in-library-cluster.md) | fixed |
| 1295 | [`top` took all of a dated publish for the last second's traffic](1295-top-takes-whole-span.md) | fixed |
| 1296 | [A pseudowire's frames to some MAC addresses were read as IPv6](1296-pseudowire-read-as-ipv6.md) | fixed |
| 1297 | [One zero timestamp stopped a capture for 57 years](1297-zero-timestamp-stalls-capture.md) | fixed |
| 1298 | [An adder's marks of 200 ms hid floods under a false sure rate](1298-long-marks-hide-floods.md) | fixed |
| 1299 | [A blackhole stayed on the routers after its unban, in place of the operator's route](1299-blackhole-in-place-of-operators-route.md) | fixed |
| 1300 | [A router that was cut off got a lifted ban when it returned](1300-returning-router-gets-lifted-ban.md) | fixed |
| 1301 | [One lost update just after a snapshot's capture costs a second snapshot](1301-hole-behind-image.md) | fixed |
| 1311 | [`bans` and `attacks` give a cut-off replica's old view as the cluster's](1311-cut-off-actor-lists-old-bans.md) | fixed |
| 1312 | [A replaced actor whose link returns makes the leader lift and renew a ban for good](1312-replaced-actor-returns.md) | fixed |
| 1313 | [An actor that returns from a cut bans a flood that was unbanned meanwhile](1313-actor-back-from-cut-undoes-unban.md) | fixed |
| 1314 | [Three empty folders refuse the nodes that hold everything](1314-three-empty-folders-refuse-the-holders.md) | fixed |
| 1315 | [An ingress that missed a restore stops all saving](1315-missed-restore-stops-saving.md) | fixed |
| 1316 | [An ingress that missed a restore brings the abandoned history back](1316-missed-restore-merges-histories.md) | fixed |
| 1317 | [Adding or retiring a prefix bans an unbanned flood again](1317-new-prefix-undoes-unban.md) | fixed |
| 1318 | [A newly named actor bans a flood that had been unbanned](1318-new-actor-undoes-unban.md) | fixed |
| 1319 | [If every actor loses its folder, a flood's ban script is never undone](1319-lost-folders-strand-script-ban.md) | fixed |
| 1331 | [An address's proof depended on its neighbours in the prefix (also 1332)](1331-neighbours-skew-proof.md) | fixed |
| 1333 | [Floods of counts were banned late or never (also 1334)](1333-lumps-of-counts-banned-late.md) | fixed |
| 1335 | [The next flood passed for an unbanned one that had been seen to end](1335-ended-flood-passes-for-hidden.md) | fixed |
| 1336 | [With most actors away, an unban of all keeps a later flood from being banned](1336-sweep-blocks-later-ban.md) | fixed |
| 1337 | [An unbanned flood is banned again when its ingress dies and it moves](1337-moved-flood-banned-again.md) | fixed |
| 1338 | [An unbanned flood is banned again if its sFlow is lost and its ingress restarts meanwhile](1338-restart-forgets-lost-samples.md) | fixed |
| 1351 | [Three witnesses save onto their bare mount points](1351-refill-onto-bare-mount-points.md) | fixed |
| 1352 | [After disks were mounted late, the cluster does not start after the next power cut](1352-late-mount-is-overwritten.md) | fixed |
| 1353 | [If witness 0 restarts just after `found`, the cluster never begins](1353-restart-just-after-found.md) | fixed |
| 1354 | [An ingress that a restore has refused still raises alerts](1354-refused-ingress-still-signals.md) | fixed |
| 1355 | [With no aggregator, a replica that has fetched the tail still refuses the prefixes that were being read](1355-read-prefix-refused-with-no-aggregator.md) | fixed |
| 1356 | [Three empty folders take the identity of a replica that a restore had refused](1356-empty-folders-take-an-abandoned-identity.md) | fixed |
| 1357 | [A restore by the new guide on release 0.5.1 stopped the next rolling upgrade](1357-restored-file-left-unread.md) | fixed |
| 1371 | [A quiet router passes for one that batches, and a short flood is missed in silence](1371-quiet-router-taken-for-batcher.md) | fixed |
| 1372 | [A flood that pulses once a second passes for an exporter's batches](1372-pulses-pass-for-batches.md) | fixed |
| 1373 | [An ingress reads as blind if `mirror_from` names a router that mirrors elsewhere](1373-mirror-named-elsewhere.md) | fixed |
| 1374 | [An actor that ran alone with old rules ended a flood's ban for good](1374-lone-actor-ends-bans.md) | fixed |
| 1401 | [With sums, `read_local` can be behind an earlier `read`](1401-local-read-behind-read.md) | fixed |
| 1402 | [Own totals converge late under loss when a second aggregator sends](1402-slow-convergence-after-takeover.md) | fixed |
| 1421 | [An unbanned flood is banned again after its sFlow is lost twice](1421-second-loss-undoes-unban.md) | fixed |
| 1422 | [A flood that a client reports every 3 s or more seldom is never banned](1422-seldom-reports-never-banned.md) | fixed |
| 1423 | [One router's death crashed ExaBGP, and every router lost every route](1423-flush-crashes-exabgp.md) | fixed |
| 1424 | [A C call from an `atexit` handler used freed memory](1424-c-call-at-exit.md) | fixed |
| 1425 | [An actor that ran alone with an old, shorter linger ended a flood's ban for good](1425-lone-actor-with-old-linger.md) | fixed |
| 1426 | [After an outage of the switches, a replica fetches whole rollups for good](1426-old-rollup-calls-for-wholes.md) | fixed |
| 1441 | [The guide's `restore` went on after a failed step](1441-restore-goes-on-after-failure.md) | fixed |
| 1442 | [The guide's `back_up` returned 0 for a backup that could not be restored](1442-bad-backup-returns-0.md) | fixed |
| 1443 | [Tickets outlive the first start, so `found` later founds a cluster that has run](1443-tickets-outlive-the-first-start.md) | fixed |
| 1444 | [After an upgrade, the old bridge to ExaBGP ran on](1444-old-bridge-runs-on.md) | fixed |
| 1445 | [An ingress that was off during a restore adds its traffic to another prefix's total](1445-ingress-off-during-a-restore.md) | fixed |
| 1446 | [Late mounts leave old folders under the mount points, which later pass for the real ones](1446-old-folders-under-mount-points.md) | fixed |
| 1447 | [`found` returns when only one witness has begun](1447-found-returns-too-early.md) | fixed |
| 1448 | [A restore brings a lifted ban back, though most actors have the unban on disk](1448-restore-revives-lifted-ban.md) | fixed |
| 1451 | [An adder's later add is published before its earlier ones](1451-adds-overtake.md) | fixed |
| 1452 | [`stop` gives up on a drain that advances](1452-stop-gives-up-on-last-counts.md) | fixed |
| 1453 | [With sums, a replica catches up only to when it was made](1453-caught-up-from-construction.md) | fixed |
| 1454 | [While no aggregator is current, reads stay with one that cannot answer](1454-reads-stay-with-dead-aggregator.md) | fixed |
| 1461 | [A replica asks only the sender for a rollup's last pages, and then needs a whole rollup](1461-rollup-asked-of-one-source.md) | fixed |
| 1462 | [After an overload, a publisher takes over half a second to get its fetched updates stamped](1462-slow-restamping.md) | fixed |
| 1471 | [A fault at an ingress that never carried an unbanned flood keeps the next from being banned](1471-bystander-hides-next-flood.md) | fixed |
| 1472 | [A short stall of an ingress kept the next flood from being banned](1472-stall-joins-two-floods.md) | fixed |
| 1473 | [A flood from a new sFlow sender with no uptime passes for one that was unbanned](1473-new-sender-dates-flood-before-unban.md) | fixed |
| 1481 | [A restarted replica held back the counts of added prefixes unnamed, and lost them at a stop](1481-held-counts-unnamed-and-lost.md) | fixed |
| 1482 | [An ingress with a longer change file counted for no added prefix](1482-longer-change-file-taken-for-conflict.md) | fixed |
| 1491 | [An accepted loss in one shard stopped the counting of added prefixes in another](1491-loss-in-one-shard-stops-counting.md) | fixed |
| 1492 | [An accepted loss lifted a ban in the middle of a flood](1492-accepted-loss-lifts-ban.md) | fixed |
| 1494 | [`status` promised a refill from replicas that take sums](1494-refill-promised-from-sums.md) | fixed |
| 1495 | [`status` promised a refill while a witness was of the release before](1495-refill-promised-beside-old-witness.md) | fixed |
| 1496 | [A kill just after `accept-loss` forfeits the refill](1496-refill-cut-short.md) | fixed |
| 1501 | [Rules that ban nothing for a while undo an unban](1501-watching-undoes-unban.md) | fixed |
| 1502 | [With 7,700 bans by hand, a lone actor confirms no unban](1502-full-backup-confirms-no-unban.md) | fixed |
| 1503 | [After a route refresh a lifted ban stays on the router, in silence](1503-refresh-strands-lifted-route.md) | fixed |
| 1504 | [An HTTP answer can take any time and any memory](1504-endless-http-answer.md) | fixed |
| 1505 | [A restarted actor drops a victim's earlier Flowspec rules](1505-restart-drops-filters.md) | fixed |
| 1506 | [A very old folder of an actor can bring a lifted ban back](1506-full-backup-forgets-unbans.md) | fixed |
| 1507 | [Three calls accept unknown parameters](1507-unknown-parameters-accepted.md) | fixed |
| 1508 | [A thousand probes at once can make a node seem stuck](1508-probes-starve-monitor.md) | fixed |
| 1551 | [`status` promised a refill from a replica that takes only some topics](1551-refill-promised-from-partial-replica.md) | fixed |
| 1601 | [An exporter's first batch kept the sure rate huge for ten seconds](1601-first-batch-raises-sure-rate.md) | fixed |
| 2101 | [A local read in an outage of saving gets ordinary reads refused](2101-local-read-blocks-reads.md) | fixed |
| 2111 | [An aggregator that takes a snapshot during a cut skips that rollup](2111-voided-cut-skips-rollup.md) | fixed |
| 2112 | [Rollups that add nothing keep a replica from asking for a whole one](2112-empty-rollup-delays-whole.md) | fixed |
| 2113 | [A far replica behind a policer stays behind the rollups](2113-far-replica-stays-behind.md) | fixed |
| 2201 | [Clocks that drift in an outage pass for a queue](2201-drift-passes-for-queue.md) | fixed |
| 2202 | [A manifest announces updates that are not sent](2202-manifest-before-its-updates.md) | fixed |
| 2211 | [An unsure time waits 250 ms for a new keeper](2211-unsure-time-with-no-keeper.md) | fixed |
| 2212 | [A step of the common time is stated for too long](2212-step-stated-too-long.md) | fixed |
| 2213 | [A switch that was paused relays all its old signals](2213-paused-switch-relays-old-signals.md) | fixed |
| 2214 | [A near publisher sends its backlog at the pace of a far one](2214-near-publisher-taken-for-far.md) | fixed |
| 2215 | [Detours add two fifths to a witness's receipts](2215-detours-add-receipts.md) | fixed |
| 2216 | [A leaf takes 100 ms to doubt a switch that it has lost](2216-leaf-puts-off-a-doubt.md) | fixed |
| 2217 | [A leaf returns at once to the late leaf that it has left](2217-leaf-returns-to-a-late-leaf.md) | fixed |
| 2218 | [An old rollup that is fetched restarts a replica's wait](2218-fetched-rollup-restarts-the-wait.md) | fixed |
| 2219 | [An idle replica keeps its step to a new keeper unsaid](2219-idle-replica-keeps-its-step-unsaid.md) | fixed |
| 2220 | [A detour through a dead switch takes receipts from other publishers](2220-dead-detour-takes-receipts.md) | fixed |
| 2231 | [A far replica that needs a whole rollup never gets room for it](2231-whole-rollup-gets-no-room.md) | fixed |
| 2232 | [A step between two keepers is taken for one between the next two](2232-old-step-thins-under-next-keeper.md) | fixed |
| 2233 | [A replica asks for lost pages late, or only of a sender that it cannot reach](2233-lost-pages-asked-for-late.md) | partly fixed |
| 2234 | [Rollups stay large for up to three seconds after a spray](2234-rollups-stay-large-after-spray.md) | open |
| 2235 | [A replica whose room for early updates is full barely catches up on a path that reorders](2235-full-room-drops-the-next-update.md) | fixed |
| 2301 | [With sFlow at two starved replicas, both counted for a moment and raised a false alert](2301-starved-twins-both-count.md) | fixed |
| 2311 | [After one stall of a sender with no clock, its next backlog got a host under its limit banned](2311-stall-spoils-pace.md) | fixed |
| 2312 | [The first flood at a router that had sent only seldom entered no rate for up to 250 ms](2312-first-flood-at-quiet-router-undated.md) | fixed |
| 2401 | [An order that a silent actor may have is answered 503](2401-unanswered-order-called-refused.md) | fixed |
| 2402 | [`check` passes a variable `actions` that is too small for the backup](2402-backup-with-too-few-keys.md) | fixed |
| 2403 | [Only one host undoes a ban that several ran under 0.3.0](2403-one-holder-of-an-old-ban.md) | fixed |
| 2404 | [A resumed `up` drops an edited `http`](2404-up-drops-edited-http.md) | fixed |
| 2405 | [`status` does not name the releases of a half-upgraded cluster](2405-status-omits-releases.md) | fixed |
| 2406 | [Removing an entry of `allow` bans a prefix whose flood is over](2406-removed-allow-bans-again.md) | fixed |
| 2407 | [A cluster from `init` counts from zero if all its witnesses' folders are missing](2407-init-does-not-mark-founded.md) | fixed |
| 2411 | [A stall beside a reload that lets a flood pass undoes its unban](2411-stall-at-reload-undoes-unban.md) | fixed |
| 2412 | [A wish that has been in doubt stays so](2412-doubt-never-ends.md) | fixed |
| 2501 | [An actor that restarted quickly led beside the next, and a JSON line was repeated](2501-two-leaders-after-restart.md) | fixed |
| 2502 | [With every aggregator dead and saving at work, replicas that take sums do not converge](2502-no-convergence-with-no-aggregator.md) | fixed |
| 2601 | [`status` blames releases that work together](2601-releases-blamed-in-vain.md) | fixed |
| 2602 | [A cluster that takes no actions cannot start with a small variable `actions`](2602-small-actions-variable-blocks-upgrade.md) | fixed |
| 2603 | [`renumber` refuses the right change file after many returns](2603-renumber-refuses-the-right-file.md) | fixed |
| 2604 | [A disk that is damaged during the first start leaves all witnesses waiting](2604-damage-in-the-first-start.md) | fixed |
| 3025 | [An actor repeats a failed fsync, and trusts the second](3025-failed-fsync-repeated.md) | fixed |
| 3028 | [An absolute HTTP target gets 404](3028-absolute-target-not-found.md) | fixed |
| 3031 | [An unban can be undone with no disk lost](3031-two-stores-confirm-orders.md) | fixed |
| 3036 | [A group's sum is missed, and an added prefix is banned for it](3036-sum-taken-for-a-grown-key.md) | fixed |
| 3037 | [False flags and unproved bans after all three folders were lost](3037-false-flags-after-three-empty-folders.md) | open |
