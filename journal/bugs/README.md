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
| 141 | [Totals do not converge while every witness is dead](141-no-convergence-without-witnesses.md) | assumption |
| 142 | [Totals take over a second to converge after heavy loss](142-slow-convergence-after-loss.md) | partly fixed |
| 144 | [Traffic under the limit was flagged as it moved during a stall](144-moving-traffic-in-a-stall.md) | fixed |
| 147 | [A stop can drop counts, and the destructor says nothing](147-stop-drops-counts.md) | fixed |
| 148 | [Two diverged change files can spoil a key's claim](148-spoilt-claim.md) | fixed |
| 149 | [A forked or restored process repeats its nonces](149-fork-repeats-nonces.md) | fixed |
| 150 | [Memory grows with restarts](150-memory-grows-with-restarts.md) | open |
| 151 | [A witness that needs a snapshot under load may never catch up](151-witness-snapshot-under-load.md) | fixed |
| 152 | [A script or a JSON line is repeated when an actor stalls or dies](152-two-actors-run-one-unban.md) | assumption |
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
| 1173 | [With every switch down, a distant replica that takes sums needs over 1 s to converge](1173-far-sums-converge-late-with-no-switch.md) | fixed |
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
| 1277 | [With two witnesses dead, a distant replica that takes sums needs over a second to converge](1277-far-tail-is-slow.md) | fixed |
| 1278 | [After a cut between two distant sites, a replica beside its switch repairs slowly](1278-repair-from-a-far-site.md) | partly fixed |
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
| 2234 | [Rollups stay large for up to three seconds after a spray](2234-rollups-stay-large-after-spray.md) | fixed |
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
| 3037 | [False flags and unproved bans after all three folders were lost](3037-false-flags-after-three-empty-folders.md) | fixed |
| 4001 | [A flag comes late through two opposite queues](4001-flag-comes-late-through-two-opposite-queues.md) | assumption |
| 4002 | [Moving an input to an overlapping interface loses traffic](4002-moving-input-to-overlapping-interface-loses-traffic.md) | fixed |
| 4003 | [A node with an empty folder accepts a revoked token](4003-node-with-empty-folder-accepts-revoked-token.md) | fixed |
| 4004 | [A ban was once lifted under load](4004-ban-once-lifted-under-load.md) | fixed |
| 4005 | [Bans outlast their traffic, or lapse during it](4005-bans-outlast-their-traffic-or-lapse-during-it.md) | fixed |
| 4006 | [Stale answers go unnamed under extreme load](4006-stale-answers-go-unnamed-under-extreme-load.md) | partly fixed |
| 4007 | [A flood was missed after a leaf returned](4007-flood-missed-after-leaf-returned.md) | open |
| 4008 | [A restarted replica lacks its routers' templates](4008-restarted-replica-lacks-its-routers-templates.md) | open |
| 4009 | [Some replicas miss added variables and revisions](4009-some-replicas-miss-added-variables-and-revisions.md) | fixed |
| 4010 | [One flood once gave two records](4010-one-flood-once-gave-two-records.md) | fixed |
| 4011 | [A ban ends while its ingresses cannot be reached](4011-ban-ends-while-its-ingresses-cannot-be-reached.md) | assumption |
| 4012 | [An exempt address is banned while witnesses are away](4012-exempt-address-banned-while-witnesses-away.md) | fixed |
| 4013 | [A flow record with a wrong start bans harmless traffic](4013-flow-record-with-wrong-start-bans-harmless-traffic.md) | fixed |
| 4014 | [Half of a biflow is not counted](4014-half-of-biflow-not-counted.md) | fixed |
| 4015 | [A router with two agent addresses counts twice](4015-router-with-two-agent-addresses-counts-twice.md) | fixed |
| 4016 | [A change of owner loses or doubles samples](4016-change-of-owner-loses-or-doubles-samples.md) | assumption |
| 4017 | [Unsynchronised clocks misdate traffic](4017-unsynchronised-clocks-misdate-traffic.md) | assumption |
| 4018 | [An unban withdraws the operator's own route](4018-unban-withdraws-operators-own-route.md) | fixed |
| 4019 | [A starting replica saves traffic under another prefix](4019-starting-replica-saves-traffic-under-another-prefix.md) | fixed |
| 4020 | [Several old folders turn saved totals back](4020-several-old-folders-turn-saved-totals-back.md) | fixed |
| 4021 | [A full machine misses floods](4021-full-machine-misses-floods.md) | partly fixed |
| 4022 | [The fast thread waits for memory](4022-fast-thread-waits-for-memory.md) | partly fixed |
| 4023 | [Short floods get no ban on a full host](4023-short-floods-get-no-ban-on-full-host.md) | open |
| 4024 | [A far replica on a narrow link never catches up](4024-far-replica-on-narrow-link-never-catches-up.md) | partly fixed |
| 4025 | [A fleet on small links does not recover](4025-fleet-on-small-links-does-not-recover.md) | partly fixed |
| 4026 | [A replica is late to ask for a detour](4026-replica-late-to-ask-for-detour.md) | fixed |
| 4027 | [Long intervals are reported long after a fault](4027-long-intervals-reported-long-after-fault.md) | not a bug |
| 4028 | [An overloaded machine flags floods after their end](4028-overloaded-machine-flags-floods-after-their-end.md) | assumption |
| 4029 | [Replicas grow without bound in an overload](4029-replicas-grow-without-bound-in-overload.md) | fixed |
| 4030 | [An overloaded benchmark counts totals that are too high](4030-overloaded-benchmark-counts-totals-too-high.md) | fixed |
| 4031 | [Three outside checks are not in CI](4031-three-outside-checks-not-in-ci.md) | fixed |
| 4032 | [A suppression hides races in handshakes](4032-suppression-hides-races-in-handshakes.md) | fixed |
| 4033 | [An assertion of the ledger was dropped](4033-assertion-of-ledger-dropped.md) | fixed |
| 4034 | [The first case of 2235 was not rerun](4034-first-case-of-2235-not-rerun.md) | partly fixed |
| 4035 | [The simulator lacks owners, revisions and commands](4035-simulator-lacks-owners-revisions-and-commands.md) | partly fixed |
| 4036 | [A restore once did not name a paused replica](4036-restore-once-did-not-name-paused-replica.md) | fixed |
| 4037 | [A carpet that fills the machine hides most floods](4037-carpet-fills-machine-hides-most-floods.md) | partly fixed |
| 4038 | [Floods are missed after a long outage of the switches](4038-floods-missed-after-long-outage-of-switches.md) | partly fixed |
| 4101 | [One witness with another `counters_start` wipes the saved totals at every node](4101-counters-start-at-one-witness.md) | fixed |
| 4102 | [A replica with a lower `counters_start` gets 200 for publishes that never count](4102-counters-start-at-one-replica.md) | fixed |
| 4103 | [A backup says that it is current, and lacks all that was saved since a disk hung](4103-backup-vouched-for-by-hung-disk.md) | fixed |
| 4104 | [A backup from a witness that hears the others late lacks seconds that it claims](4104-backup-from-delayed-witness.md) | fixed |
| 4105 | [A backup from a replica drops added variables, which then read as a fresh zero](4105-backup-from-replica-drops-variables.md) | fixed |
| 4106 | [After two lost folders a variable vanishes in silence, and the next new one has its totals](4106-new-variable-inherits-lost-one.md) | fixed |
| 4107 | [One count to a large variable aborts the witnesses, and again at every start](4107-growth-kills-every-witness.md) | fixed |
| 4108 | [Beside a witness with a hung disk, one clean restart stops all saving](4108-stalled-witness-is-never-outlived.md) | fixed |
| 4109 | [A witness with a full disk breaks the seal each time that it is started](4109-full-witness-breaks-the-seal.md) | fixed |
| 4110 | [A replica with a hung disk stops taking changes of prefixes, and says that all is well](4110-hung-disk-stops-following.md) | fixed |
| 4111 | [A node with a hung disk goes on accepting a revoked token](4111-hung-disk-keeps-revoked-token.md) | fixed |
| 4112 | [A replica that missed a restore stays ready, and serves the abandoned totals](4112-outlived-replica-serves-on.md) | fixed |
| 4113 | [While the witnesses cannot hear each other, a restarted replica that takes sums saves nothing](4113-witnesses-apart-sums-restart.md) | fixed |
| 4114 | [While the witnesses cannot hear each other, one that has missed an update never counts again](4114-witnesses-apart-after-loss.md) | fixed |
| 4115 | [While the witnesses cannot hear each other, saving stops after a fixed amount of data](4115-witnesses-apart-fill-up.md) | fixed |
| 4116 | [The old process of a replica that has moved never stops](4116-replaced-replica-runs-on.md) | fixed |
| 4117 | [With the first shard down, grown keys of another shard cannot be used](4117-grown-keys-need-first-shard.md) | fixed |
| 4118 | [One replica's hung disk holds up `prefixes add` for a minute](4118-hung-disk-blocks-prefix-changes.md) | fixed |
| 4119 | [`backup` refuses replicas that list all topics, and `accept-loss` then gives their totals up](4119-backup-refuses-listed-topics.md) | fixed |
| 4120 | [Beside a witness that cannot recover over a cut link, one clean restart stops all saving](4120-half-cut-witness-is-never-outlived.md) | fixed |
| 4121 | [A replica with a hung disk stops for good in a restore, without exiting](4121-hung-disk-misses-restore.md) | fixed |
| 4122 | [With all folders lost, `accept-loss` sends the operator to `backup`, which refuses too](4122-backup-and-accept-loss-both-refuse.md) | fixed |
| 4123 | [With a strict `max_silent_share`, one dead ingress stops all saving after a power cut](4123-strict-share-blocks-start.md) | fixed |
| 4201 | [`reshard`, `prefixes renumber` and `variables add --topics` fail on every cluster that is on several hosts](4201-reshard-refuses-several-hosts.md) | fixed |
| 4202 | [`accept-loss` for one shard also empties another, and does not say so](4202-accept-loss-hits-every-shard.md) | fixed |
| 4203 | [The manual's rescue of one lost shard drops saved counts in the sound shards](4203-one-lost-shard-rolls-back-the-others.md) | fixed |
| 4204 | [Retiring dead replicas gives their saved counts up, with no `accept-loss`](4204-retiring-dead-replica-drops-saved-counts.md) | fixed |
| 4205 | [An added variable vanishes, and the next one gets its totals](4205-new-variable-inherits-totals.md) | same as 4106 |
| 4206 | [`reshard` from a folder that is behind brings back revoked tokens and retired replicas](4206-reshard-brings-back-revoked-token.md) | fixed |
| 4207 | [After a reshard is undone, `apply` reports success and changes nothing](4207-undone-reshard-ignores-apply.md) | fixed |
| 4208 | [`reshard` turns old folders, which a start would refuse, into fresh totals](4208-reshard-takes-old-folders.md) | fixed |
| 4209 | [`restore` goes on when it fails to keep the running nodes' totals](4209-restore-destroys-only-copy.md) | fixed |
| 4210 | [A backup from a replica loses an added variable that another running replica knows](4210-rescue-backup-loses-variable.md) | same as 4105 |
| 4211 | [An interrupted `prefixes add` is finished later, and undoes a later `prefixes retire`](4211-interrupted-add-undoes-retire.md) | fixed |
| 4212 | [Finishing the add of one replica undoes the later retirement of another](4212-apply-undoes-retire.md) | fixed |
| 4213 | [`restore` on a host neither restarts nor names a replica that `apply` added](4213-restore-forgets-added-replica.md) | fixed |
| 4214 | [A second `found` leaves a new cluster waiting for ever](4214-second-found-spoils-the-first.md) | fixed |
| 4215 | [After two hosts were replaced, the third never recovers from a lost disk](4215-lost-disk-after-replaced-hosts.md) | fixed |
| 4216 | [`restore` from a host whose clock is behind exits with 0, and the cluster never starts](4216-restore-with-clock-behind-hangs.md) | fixed |
| 4217 | [With `ip_nonlocal_bind`, `restore` takes a dead remote witness for a local one, and stops the cluster](4217-restore-takes-remote-witness-for-local.md) | fixed |
| 4218 | [`join` writes an old revision, although a witness that it was given has the latest](4218-join-takes-old-revision.md) | fixed |
| 4219 | [`up` says that it has replaced the limits, and runs with the old ones](4219-up-ignores-its-options.md) | fixed |
| 4220 | [A variable with a name in Latin-1 cannot grow, and blocks every reshard for good](4220-latin1-variable-blocks-reshard.md) | fixed |
| 4221 | [`variables add` passes the limit of 2^26 keys, and `reshard` then refuses the cluster](4221-variables-pass-the-key-limit.md) | fixed |
| 4222 | [A failed `init --rules` cannot be run again](4222-init-cannot-run-again.md) | fixed |
| 4223 | [`init --shards` refuses lists of witnesses that the manual allows](4223-init-refuses-two-witness-hosts.md) | fixed |
| 4224 | [A restore onto new hosts exits with 0, and then no node can run](4224-restore-on-new-hosts-breaks-cluster.md) | fixed |
| 4225 | [After a reshard, nodes go back to their hosts' first rules, and ban an allowed address](4225-reshard-falls-back-to-old-rules.md) | fixed |
| 4226 | [A replica that missed two reshards stops all saving when it returns](4226-replica-from-before-reshard-stops-saving.md) | fixed |
| 4227 | [`reshard --assume-stopped` takes nodes that answer 401 for stopped](4227-reshard-takes-refusing-node-for-stopped.md) | fixed |
| 4228 | [After a restore, `lost-prefixes.txt` lacks some of the lost prefixes](4228-restore-forgets-lost-prefixes.md) | fixed |
| 4229 | [Before an upgrade, `check` refuses good rules, and advises taking a customer's prefix out](4229-check-refuses-good-rules-before-upgrade.md) | fixed |
| 4230 | [`restore` of copied folders claims counts that it has not restored](4230-restore-of-copies-states-wrong-time.md) | fixed |
| 4231 | [`variables add` fails for as long as witness 0 is cut off from the others](4231-variables-add-stops-at-one-witness.md) | fixed |
| 4232 | [`init --data-dir` with a name in Latin-1 puts the data in another folder](4232-latin1-data-dir-is-changed.md) | fixed |
| 4301 | [After `apply` changes `counters_start`, publishes get 200 and are in no total](4301-counters-start-loses-saved-counts.md) | same as 4101 |
| 4302 | [A restore onto new hosts exits with 0, and then cuts the cluster apart for good](4302-restore-on-new-hosts-cuts-cluster.md) | same as 4224 |
| 4303 | [A paused replica finishes an old `apply --prefixes` later, which retires a prefix that was added since and lifts its ban](4303-late-commit-retires-prefix.md) | fixed |
| 4304 | [After a resharding is undone, `apply` says that all nodes have the change, and none uses it](4304-undone-reshard-voids-applies.md) | same as 4207 |
| 4305 | [`reshard` from an older copy of the cluster file brings revoked tokens back](4305-reshard-revives-token.md) | same as 4206 |
| 4306 | [An unrelated `apply` silently brings back a token that was revoked while the witnesses were down](4306-apply-undoes-emergency-edit.md) | same as 4212 |
| 4307 | [An `apply` that shows "cluster.toml: no change" sends all nodes to the witnesses' old addresses](4307-apply-moves-witnesses-back.md) | fixed |
| 4308 | [Copying an older cluster file to the hosts brings revoked tokens back, under the new revision's number](4308-old-files-pushed-revive-token.md) | fixed |
| 4309 | [`restore` brings back a revoked token that no cluster file lists](4309-restore-revives-token.md) | fixed |
| 4310 | [`reload` says that all nodes use these files while one host still takes a revoked token](4310-reload-blind-to-tokens.md) | fixed |
| 4311 | [The first `apply` gives a running replica another address, and all that it counts is lost](4311-running-replica-is-moved.md) | fixed |
| 4312 | [After a resharding, nodes start with the rules from `init`, and the actors lift a ban by hand](4312-reshard-forgets-applied-rules.md) | same as 4225 |
| 4313 | [An actor that was down when actions were turned on swallows confirmed unbans](4313-away-actor-blocks-unban.md) | fixed |
| 4314 | [`apply --prefixes` flags a customer who is over the limit neither before nor after the change](4314-leaving-customer-is-flagged.md) | fixed |
| 4315 | [A replica runs by other limits under the same revision, flags nothing, and `status` finds nothing](4315-status-blind-to-rules.md) | fixed |
| 4316 | [While a restart is pending, `apply` exits with 0 and no replica takes the new limits](4316-pending-restart-blocks-changes.md) | fixed |
| 4317 | [A new `http` port for the actors stops all orders at once, and each actor bans by itself](4317-new-http-port-splits-actors.md) | fixed |
| 4318 | [`status` calls a dead replica ready, and exits with 0](4318-status-takes-one-node-for-another.md) | fixed |
| 4319 | [`apply --dry-run` says "no change" for a change that lifts every ban](4319-difference-hides-empty-list.md) | fixed |
| 4320 | [A node whose host lacks a named file reports the new revision, and keeps the revoked token](4320-missing-path-keeps-token.md) | fixed |
| 4321 | [A node whose disk was full never stores the revision, and takes the revoked token after a restart](4321-full-disk-forgets-revision.md) | fixed |
| 4322 | [A replica with a stalled disk takes no revision, and saves publishes from a revoked token](4322-stalled-disk-keeps-token.md) | same as 4111 |
| 4323 | [After a power cut a node goes back to the revision before, because its folder was not synced](4323-power-cut-forgets-revision.md) | fixed |
| 4324 | [A node with an old folder takes a revoked token, though its host's file does not list it](4324-old-folder-beats-copied-file.md) | fixed |
| 4325 | [After a restore, a switch's later revision never reaches the others](4325-switch-never-gives-revision-back.md) | fixed |
| 4326 | [`status` takes two different revisions for one if they have the same number](4326-status-confuses-equal-numbers.md) | fixed |
| 4327 | [`join` gives a new host a `token_file` that has since been replaced](4327-join-hands-out-old-token.md) | fixed |
| 4328 | [`reload` exits with 0 though it missed a witness, which keeps a revoked token](4328-reload-excuses-silent-witness.md) | fixed |
| 4329 | [`join` writes an old revision, with a revoked token and old paths](4329-join-takes-old-revision.md) | same as 4218 |
| 4330 | [A call that began before its token was revoked is carried out long after](4330-open-call-outlives-token.md) | fixed |
| 4331 | [Revoking a runaway client's token does not free its connections, so all other tokens stay locked out](4331-revoked-token-keeps-connections.md) | fixed |
| 4332 | [`reshard` always fails if the witnesses are on several hosts](4332-reshard-fails-on-several-hosts.md) | same as 4201 |
| 4333 | [After one replica's `data_dir` is corrected, no ingress can be added until every node has restarted](4333-other-hosts-folder-blocks-ingress.md) | fixed |
| 4334 | [After a replica with a new leaf is applied, a lost witness cannot be replaced](4334-new-leaf-voids-new-addresses.md) | fixed |
| 4335 | [A replica that was away exits over a missing interface, if the folder was copied after `apply`](4335-away-replica-exits-on-input.md) | fixed |
| 4336 | [`apply` fails while the first three replicas are cut off, though others and all witnesses are well](4336-apply-tries-three-replicas.md) | fixed |
| 4337 | [`apply` gives a running witness an `http` port that is in use, and it cannot start again](4337-taken-http-port-is-applied.md) | fixed |
| 4338 | [`check` and `apply` pass cluster files from which a node refuses to start](4338-check-passes-bad-nodes.md) | fixed |
| 4339 | [`up --threshold-pps` says that it replaces the rules, and the old limit stays](4339-up-ignores-its-options.md) | same as 4219 |
| 4340 | [A replica that `apply` adds cannot start on a host that already has the cluster's files](4340-added-node-cannot-start.md) | fixed |
| 4341 | [The first `apply`, from an older copy, brings back a token that a reload had revoked](4341-first-apply-undoes-reload.md) | fixed |
| 4342 | [`restore` from an older copy neither restarts nor names a replica that was added since](4342-restore-misses-added-replica.md) | same as 4213 |
| 4343 | [A replica that is no actor blocks every `apply`, and cannot start, if its host's outdated rules file is gone](4343-unused-rules-file-stops-replica.md) | fixed |
| 4344 | [A ban that is tried on a rehearsal of a restore is carried out by the real cluster](4344-rehearsed-restore-bans-for-real.md) | fixed |
| 4401 | [After a restore, a router has two owners for good, and harmless traffic is flagged and banned](4401-restore-splits-router.md) | fixed |
| 4402 | [The `--force` that `status` advises gives a router two owners for good](4402-advised-force-splits-router.md) | fixed |
| 4403 | [A router that has been up for 49.7 days gets two owners, and counts twice for good](4403-uptime-wrap-two-owners.md) | fixed |
| 4404 | [A router that restarted with a new source address later gets two owners for good](4404-old-address-two-owners.md) | fixed |
| 4405 | [A router that has once sent to each replica gets two owners for good when it sends to both](4405-two-reboots-two-owners.md) | fixed |
| 4406 | [A source address that changes within 5 s of the first datagram leads to two owners for good](4406-early-address-change-two-owners.md) | fixed |
| 4407 | [A replaced owner with no listener keeps its exporter for ever, with no report](4407-replaced-owner-never-releases.md) | fixed |
| 4408 | [A replica that returns with an old folder doubles the totals, and causes a false flag](4408-old-folder-two-owners.md) | fixed |
| 4409 | [A `--force` that kept to the manual counts twice when the old owner starts before its link is back](4409-forced-owner-returns.md) | fixed |
| 4410 | [After a restore, two replicas count the same samples](4410-restore-two-owners.md) | fixed |
| 4411 | [Long after a restore, a router's next batch counts twice](4411-quiet-router-after-restore.md) | fixed |
| 4412 | [After `accept-loss`, two replicas count the same samples](4412-accept-loss-two-owners.md) | fixed |
| 4413 | [Retiring a cut-off owner counts its traffic twice](4413-retire-cut-off-owner.md) | fixed |
| 4414 | [A second listener that is added while the first is cut off counts a new router twice](4414-added-listener-two-owners.md) | fixed |
| 4415 | [Retiring a running owner soon after its restart gives two owners](4415-retire-running-owner.md) | fixed |
| 4416 | [Sampling both ways counts twice, and flags harmless traffic, if the sub-agents send from two addresses](4416-both-ways-two-addresses.md) | fixed |
| 4417 | [Sampling both ways counts twice if departures name the port of arrival in another way](4417-both-ways-bundle-twice.md) | fixed |
| 4418 | [A router with the agent address 0.0.0.0 gets an owner for each source address](4418-unset-agent-two-owners.md) | fixed |
| 4419 | [A port and its bridge count twice for good if their replicas have different addresses on one host](4419-two-addresses-one-host-twice.md) | fixed |
| 4420 | [A second probe on a host is never counted, with no report](4420-second-probe-unreported.md) | fixed |
| 4421 | [A port that is given another collector is not counted, with no report for a minute](4421-moved-port-unreported.md) | fixed |
| 4422 | [Equal samples of two sub-agents pass for copies, and hide half of a flood](4422-equal-samples-of-two-probes.md) | fixed |
| 4423 | [Once a standby replica is stopped, no flood from a batching router is flagged](4423-stopped-replica-hides-flood.md) | fixed |
| 4424 | [A clean stop between two batches keeps the exporter, and nothing more is counted](4424-clean-stop-between-batches.md) | fixed |
| 4425 | [After a clean stop, a router that fails over to another replica is never counted](4425-clean-stop-keeps-exporter.md) | fixed |
| 4426 | [The guide's rolling restart loses the traffic of a router that sends to both replicas](4426-rolling-restart-loses.md) | fixed |
| 4427 | [A clean stop during a short stall of the witnesses exits with 0, and keeps the exporter](4427-stop-without-witnesses-keeps-exporter.md) | fixed |
| 4428 | [After a clean shutdown, replicas that start before the witnesses throw their traffic away](4428-restart-drops-held-counts.md) | fixed |
| 4429 | [Nearly every IPFIX router that turns to another replica loses 3 s](4429-ipfix-move-loses-seconds.md) | fixed |
| 4430 | [A router that has ever restarted loses 3 s when it turns to another replica](4430-move-after-reboot-loses.md) | fixed |
| 4431 | [A router whose sub-agents have different uptimes loses 3 s when it turns to another replica](4431-line-cards-move-loses.md) | fixed |
| 4432 | [A router loses seconds when it turns to a replica that had copies of its datagrams shortly before](4432-return-within-ten-seconds-loses.md) | fixed |
| 4433 | [An exporter that restarts its numbers around a move has records doubled or lost](4433-restart-during-move-loses.md) | fixed |
| 4434 | [A router's clock that is set back after a handover hides all of its traffic for up to a minute](4434-clock-step-after-move.md) | fixed |
| 4435 | [A step of the router's clock makes a handover count seconds twice](4435-clock-step-doubles-handover.md) | fixed |
| 4436 | [A router whose clock was once ahead loses 3 s when it turns to another replica](4436-clock-step-before-move.md) | fixed |
| 4437 | [A short failover to another replica is lost, and nothing is reported](4437-detour-not-counted.md) | fixed |
| 4438 | [A clean stop drops what a replica has set aside for a handover, and exits with 0](4438-standby-stop-loses.md) | fixed |
| 4439 | [Held counts that only one replica has are thrown away](4439-held-counts-dropped.md) | fixed |
| 4440 | [Records that reach a new owner before their template are lost](4440-move-before-template-loses.md) | fixed |
| 4441 | [A clean stop loses records that waited for a template, though the next owner had read them](4441-stop-loses-waiting-records.md) | fixed |
| 4442 | [Retiring a healthy owner loses and doubles samples, where a clean stop does neither](4442-retire-plain.md) | fixed |
| 4443 | [An interface is not handed over if the same `apply` retires its reader](4443-retire-and-move-interface.md) | fixed |
| 4444 | [An input whose only replica is retired is not read, and nothing says so](4444-retired-interface-unreported.md) | fixed |
| 4445 | [Once a standby replica is stopped, a dead router is no longer reported](4445-stopped-replica-hides-silence.md) | fixed |
| 4446 | [A failed `exporters move` later takes the exporter from the only replica that gets it](4446-dead-heir-blocks-exporter.md) | fixed |
| 4447 | [A restore gives exporters back to a dead replica](4447-restore-revives-dead-owner.md) | fixed |
| 4448 | [About 1,300 senders with one agent address keep other new routers from being counted](4448-shared-agent-fills-cell.md) | fixed |
| 4449 | [A router with over 16 sub-agents briefly has two owners when it gains a collector](4449-many-sub-agents-count-twice.md) | fixed |
| 4450 | [Late copies of a new agent's first datagrams count again](4450-late-copy-of-first-datagrams.md) | fixed |
| 4451 | [A datagram that comes to a replica's second input over 10 s late counts again](4451-late-copy-at-second-input.md) | fixed |
| 4452 | [Two inputs that come to see the same packets count twice for up to half a second](4452-bridged-inputs-count-twice.md) | fixed |
| 4453 | [ARP on a mirror hides the frames that the port drops](4453-chatter-hides-port-drops.md) | fixed |
| 4454 | [A port below a bridge can drop up to 40 frames a second with no report](4454-slow-drops-below-bridge.md) | fixed |
| 4455 | [An IPFIX line card that stops exporting is not reported](4455-silent-domain-unreported.md) | fixed |
| 4456 | [A mirror port below a bridge can lose its carrier with no report](4456-dead-port-below-bridge.md) | fixed |
| 4457 | [A restarted owner no longer reports its silent router](4457-restart-forgets-silent-router.md) | fixed |
| 4458 | [Taking a listener from an owner leaves its routers unwatched for 3 s, with no report meanwhile](4458-removed-listener-blinds.md) | fixed |
| 4459 | [A router that restarts with another source address makes its replica `blind`](4459-new-address-reads-as-silent.md) | fixed |
| 4460 | [A move soon after the owner's restart is erased, while the command says that it will happen](4460-move-order-erased.md) | fixed |
| 4501 | [A probe that stops sampling keeps its old rate for good, and harmless hosts are banned](4501-sampling-turned-off.md) | fixed |
| 4502 | [A rebooted router's records get its old rate, and harmless hosts are banned](4502-rate-survives-reboot.md) | fixed |
| 4503 | [Sampled flows are taken for sampled packets, so one harmless flow is banned](4503-flow-sampling.md) | fixed |
| 4504 | [One departure record makes the replica drop other flows' arrivals, and a flood with them](4504-one-departure-hides-arrivals.md) | fixed |
| 4505 | [The reverse halves of biflows are dropped in silence](4505-biflow-halves-dropped.md) | fixed |
| 4506 | [A router that changes from arrivals to departures is not counted](4506-departures-dropped-after-change.md) | fixed |
| 4507 | [A restarted exporter's records are read by its old template, and a host that only sends is banned](4507-template-survives-restart.md) | fixed |
| 4508 | [A new sampling rate is applied to flows that ended before it](4508-new-rate-scales-old-flows.md) | fixed |
| 4509 | [A line card gets the rate of another card's sampler, and harmless hosts are banned](4509-sampler-of-other-domain.md) | fixed |
| 4510 | [Options for another domain set this domain's rate](4510-scope-of-domain.md) | fixed |
| 4511 | [Options for one egress port set the whole domain's rate](4511-scope-of-egress-port.md) | fixed |
| 4512 | [A port's rate for arrivals is applied to its departures](4512-scope-of-direction.md) | fixed |
| 4513 | [A system's rate is ignored if its options also name a sampler](4513-scope-lost-to-sampler-id.md) | fixed |
| 4514 | [A Flowspec rule needs all of a flow's flags in one packet, and drops nothing](4514-flowspec-flags-of-whole-flow.md) | fixed |
| 4515 | [With no TCP flags in the template, the Flowspec rule is for packets with no flags](4515-flowspec-absent-flags.md) | fixed |
| 4516 | [With no source port in the template, the Flowspec rule is for source port 0](4516-flowspec-absent-ports.md) | fixed |
| 4517 | [With no TCP flags in the template, all TCP fits a limit on `none`, and is banned](4517-absent-flags-ban.md) | fixed |
| 4518 | [A flood in unreadable records is not reported while small records outnumber them](4518-heavy-record-dropped-in-silence.md) | fixed |
| 4519 | [After a restart with a new rate, an exporter whose options have their own port is no longer counted](4519-dead-port-blinds-for-good.md) | fixed |
| 4520 | [A NetFlow 9 exporter is no longer counted once it has used 65 source ports for its template](4520-many-ports-lose-template.md) | fixed |
| 4521 | [A rate that is stated as a probability is ignored](4521-sampling-probability-ignored.md) | fixed |
| 4522 | [A flow counts twice if its departure comes first and its records have no usable start](4522-both-ways-twice.md) | fixed |
| 4523 | [A flow counts twice if the replica restarts between its two records](4523-both-ways-twice-after-restart.md) | fixed |
| 4524 | [Padding that is not zero makes a whole datagram unreadable](4524-padding-drops-datagram.md) | fixed |
| 4525 | [A rate that is no whole number gives low totals](4525-rate-rounded-down.md) | fixed |
| 4601 | [Sampled traffic at 0.9 of its limit is flagged, and a host is banned, if it mixes jumbo and small packets](4601-mixed-sizes-flag-harmless-samples.md) | fixed |
| 4602 | [One harmless sample flags a prefix 15 s after its flood has ended](4602-old-flood-flagged-again.md) | fixed |
| 4603 | [Hosts in an allowed prefix raise alerts](4603-allowed-prefix-raises-host-alerts.md) | fixed |
| 4604 | [The largest floods are clipped at 2^28 packets, and are missed or understated](4604-large-count-is-clipped.md) | fixed |
| 4605 | [With `min_samples`, a flood of 100 times the limit is never flagged](4605-min-samples-hides-steady-flood.md) | fixed |
| 4606 | [A longer `confirm_ms` hides short floods on hosts](4606-confirm-time-hides-host-floods.md) | fixed |
| 4607 | [A group that lists a prefix and a part of it lets 1.8 times a limit on a kind pass](4607-overlapping-prefixes-split-kind.md) | fixed |
| 4608 | [After a group's members change, its sum adds the old members to the new](4608-sum-keeps-former-members.md) | fixed |
| 4609 | [A change to one group's members makes every other sum forget its traffic](4609-other-group-change-empties-sums.md) | fixed |
| 4610 | [After the aggregators restart in turn, a flood is missed and status says `full`](4610-restarted-meters-forget-window.md) | fixed |
| 4611 | [With `window_ms = 1`, a lasting flood over the sure rate is never flagged](4611-shortest-window-drops-evidence.md) | fixed |
| 4612 | [Limits for hosts ignore published counts, and nothing says so](4612-published-host-flood-unseen.md) | fixed |
| 4613 | [A limit on TCP flags is void in silence if the router does not export them](4613-missing-field-voids-kind-limit.md) | fixed |
| 4614 | [An ingress whose groups for hosts have other prefixes hides floods, and no node says so](4614-other-host-groups-unreported.md) | fixed |
| 4615 | [With aggregators, one entry raises an alert in spite of `min_samples`](4615-one-entry-passes-min-samples.md) | fixed |
| 4616 | [A group's long window is ignored for members that a narrower group gives a limit](4616-outer-window-group-ignored.md) | fixed |
| 4617 | [A group's long window is ignored for limits on kinds and hosts](4617-window-group-skips-host-limits.md) | fixed |
| 4618 | [A group's `host_v6_length` is ignored for the limits on kinds in `[detect]`](4618-group-v6-length-skips-kinds.md) | fixed |
| 4619 | [Rounding flags traffic that is just under its limit](4619-rounding-flags-count-under-limit.md) | fixed |
| 4620 | [An alert ends in the middle of a flood whose first count is short](4620-alert-ends-between-long-counts.md) | fixed |
| 4621 | [A replica that missed a rise ends the alert in the middle of the flood](4621-missed-rise-ends-alert-early.md) | fixed |
| 4622 | [With a long window, an alert names the wrong ingress for good](4622-long-window-freezes-ingresses.md) | fixed |
| 4623 | [A short flood's alert leaves out the ingress that carried 95% of it](4623-short-flood-names-wrong-ingress.md) | fixed |
| 4624 | [`min_samples` is not in the sure rate](4624-min-samples-not-in-sure-rate.md) | fixed |
| 4625 | [`long_intervals` is not reported for a group with a shorter window](4625-group-window-hides-long-intervals.md) | fixed |
| 4626 | [With a long window, 12 of 100 floods at the sure rate are missed](4626-long-window-sure-rate-too-low.md) | fixed |
| 4627 | [Under sFlow, status states 1.15 times a host's limit as sure while its group is quiet](4627-quiet-hosts-pass-for-exact.md) | fixed |
| 4628 | [`sparse_samples` is not reported for jumbo packets](4628-jumbo-samples-too-sparse-unreported.md) | fixed |
| 4629 | [Samples and intervals each fit `detect_within_ms`, but together they do not](4629-samples-and-intervals-judged-apart.md) | fixed |
| 4630 | [With two causes at once, the sure rate is far too low](4630-two-causes-understate-sure-rate.md) | fixed |
| 4631 | [`long_intervals` is reported for a window that no rule uses](4631-group-window-false-long-intervals.md) | fixed |
| 4632 | [With a long window, an alert lasts a whole window too long](4632-long-window-alert-ends-late.md) | fixed |
| 4633 | [Among 200 busy but harmless prefixes, a lone flood's alert names no ingress](4633-busy-prefixes-leave-alert-without-ingress.md) | fixed |
| 4634 | [`limits` says that a new sum would have flagged nothing, and it flags at once](4634-limits-overlooks-new-sum.md) | fixed |
| 4635 | [`limits` makes two suggestions for the default rule, one far under its traffic](4635-limits-suggests-twice-for-one-rule.md) | fixed |
| 4701 | [With `ban_prefixes`, an actor that looks two seconds late blackholes a victim's whole /24](4701-late-look-blackholes-neighbours.md) | fixed |
| 4702 | [With `ban_prefixes`, a burst that is too small to ban its host blackholes the whole /24](4702-small-burst-blackholes-neighbours.md) | fixed |
| 4703 | [A group with `flowspec` has its whole /24 blackholed, because `[detect]` has a `host_pps`](4703-carpet-blackholed-in-place-of-filter.md) | fixed |
| 4704 | [A Flowspec rule discards the usual traffic of a host that has its own high `host_pps`](4704-busy-hosts-clients-get-the-filter.md) | fixed |
| 4705 | [After one short flood, the usual traffic of a host with its own `host_pps` keeps it banned](4705-busy-host-stays-banned-for-good.md) | fixed |
| 4706 | [After a restore, the page's Resume button turns a timed diversion into a permanent blackhole of the /24](4706-resume-turns-diversion-into-blackhole.md) | fixed |
| 4707 | [A short ban of one address silently erases the standing order for its neighbour or its /24](4707-second-ban-replaces-first.md) | fixed |
| 4708 | [Ending an exemption lifts the diversions by hand inside it](4708-ending-exemption-lifts-diversion.md) | fixed |
| 4709 | [The ban of an IPv6 /64 blackholes other hosts that lie inside it and have no flood](4709-ipv6-host-ban-covers-other-host.md) | fixed |
| 4710 | [A group with `response = "flowspec"` is blackholed when the flood passes its prefix's limit](4710-flowspec-response-ignored-under-prefix-limit.md) | fixed |
| 4711 | [An attack that changes its port five times gets all UDP to the victim discarded](4711-ended-kinds-widen-the-filter.md) | fixed |
| 4712 | [Ending an exemption silently gives up a failing unban script, so the customer stays blocked](4712-ending-exemption-gives-up-unban-script.md) | fixed |
| 4713 | [A ban by hand for 2 s brings back an automatic ban that was lifted, for the rest of its linger](4713-timed-ban-revives-lifted-ban.md) | fixed |
| 4714 | [Part of a diversion comes back after its confirmed unban](4714-unban-misses-suspended-part.md) | fixed |
| 4715 | [A lifted ban comes back as a diversion of the /24 when the group gets a new response](4715-new-response-revives-lifted-ban.md) | fixed |
| 4716 | [After the actors have been restarted, a change of response lifts the bans in force](4716-restart-then-new-response-loses-ban.md) | fixed |
| 4717 | [Raising one limit lifts a ban that another, unchanged limit had proved](4717-later-flood-erases-first-proof.md) | fixed |
| 4718 | [Under a long `window_ms`, a victim at 1.5 times its allowance is flagged and never banned](4718-long-window-victim-never-banned.md) | fixed |
| 4719 | [With a long `takeover_ms`, a change of prefixes just after one actor dies withdraws every route](4719-apply-after-actor-death-drops-all-routes.md) | fixed |
| 4720 | [Raising a limit lifts the blackholes that it caused, but not the diversions](4720-raised-limit-keeps-diversion.md) | fixed |
| 4721 | [After one actor's restart, putting a host on the allow list no longer ends the diversion that it caused](4721-diversion-outlives-its-cause.md) | fixed |
| 4722 | [After an actor dies, floods that have ended keep their routes, and a current flood gets none](4722-dead-actors-ended-flood-keeps-the-route.md) | fixed |
| 4723 | [A flood that starts small and grows is ranked by its first rate, and gets no route](4723-grown-flood-waits-for-route.md) | fixed |
| 4724 | [A victim stays blackholed after its group is changed to `response = "flowspec"`](4724-flowspec-never-replaces-blackhole.md) | fixed |
| 4725 | [A member of an `alert_only` group is blackholed, if an earlier group has the same prefix](4725-alert-only-lost-to-earlier-group.md) | fixed |
| 4726 | [With `api.ack` off, a route for a dead IPv6 session makes the list deny the live router's IPv4 routes](4726-other-session-hides-route.md) | fixed |
| 4727 | [A route of yours to a dead neighbor keeps a diversion from the live router](4727-dead-session-vetoes-live-router.md) | fixed |
| 4728 | [A new ban under a ticket's text gets 200 and `"banned": true`, and nothing is banned](4728-reused-request-confirms-nothing.md) | fixed |
| 4729 | [Diverting an exempt /22 by hand leaves it exempt, so its victims are not banned](4729-diversion-by-hand-leaves-exemption.md) | fixed |
| 4730 | [A spread flood is not diverted if its prefix is wider than `shortest_v4`, or holds an allowed address](4730-wide-flood-never-diverted.md) | fixed |
| 4731 | [A suspended ban is shown as made by "an operator" and lasting until unbanned, whatever it was](4731-suspended-ban-hides-its-terms.md) | fixed |
| 4732 | [An `on_sum` diversion withdraws the Flowspec rule of a /24 whose flood goes on](4732-sum-diversion-removes-victims-filter.md) | fixed |
| 4733 | [Giving up a failing unban script cuts an exemption of 30 days to ten minutes](4733-giving-up-script-cuts-exemption.md) | fixed |
| 4734 | [A longer `linger_ms` prolongs a ban only if its actor has not been restarted](4734-restart-changes-length-of-ban.md) | fixed |
| 4735 | [After a full disk, a ban's JSON line is glued to a torn one and cannot be read](4735-full-disk-tears-json-line.md) | fixed |
| 4736 | [After an actor's restart, an exempt address is said to be over its limit long after its flood](4736-exemption-over-limit-after-restart.md) | fixed |
| 4737 | [`allow` and `bannable` do not hold for a prefix that they list in two halves](4737-halves-are-not-a-whole.md) | fixed |
| 4738 | [The JSON lines lack the author and reason of orders that meet an automatic ban](4738-order-author-missing-from-lines.md) | fixed |
| 4739 | [`actions_in_force` counts an alert on a sum as a ban](4739-sum-alert-counts-as-ban.md) | fixed |
| 4740 | [Under sFlow with `ban_prefixes`, one host's flood gets its whole /24 blackholed](4740-sflow-victim-blackholes-neighbours.md) | fixed |
| 4741 | [A /24 whose customers all chose a diversion is blackholed](4741-spread-ban-ignores-nested-response.md) | fixed |
| 4742 | [Renaming a group turns its victims' Flowspec rules into blackholes](4742-renamed-group-blackholes-victim.md) | fixed |
| 4743 | [A victim is blackholed although both of its groups ask for Flowspec](4743-nested-flowspec-groups-blackhole.md) | fixed |
| 4744 | [When hundreds of hosts in one prefix are flooded, many are blackholed in spite of `flowspec`](4744-many-victims-blackholed-despite-flowspec.md) | fixed |
| 4745 | [An actor that was down when actions were turned on says that nothing is banned, and refuses the unban](4745-returning-actor-denies-bans.md) | fixed |
| 4746 | [After `actors` is changed, a new kind of flood on a victim with four rules is not dropped, and nothing says so](4746-new-actors-filter-is-left-out.md) | fixed |
| 4747 | [With a `host_pps`, a published flood on a tracked address is never banned](4747-published-flood-unbanned-with-host-limit.md) | fixed |
| 4748 | [`unban --all` exempts addresses that were not banned, so their floods get through](4748-unban-all-exempts-what-was-not-banned.md) | fixed |
| 4749 | [Turning the pipe on blackholes the present victims, although `flowspec` is set](4749-turning-pipe-on-blackholes-flowspec-victims.md) | fixed |
| 4750 | [Under a host limit, a burst of 0.1 s bans an address again on the flood from before its unban](4750-tiny-burst-rebans-after-unban.md) | fixed |
| 4751 | [Restarting the actors in turn lifts a ban from flow records before the next record is due](4751-restart-ends-ban-from-flows.md) | fixed |
| 4752 | [After an actor's restart, turning the actions off and on brings back a ban that could not be unbanned](4752-turning-actions-on-revives-ban.md) | fixed |
| 4753 | [Under a host limit, a ban from flow records lasts for one interval and not two](4753-host-ban-from-flows-ends-early.md) | fixed |
| 4754 | [A new `announce_length` changes automatic diversions, but not those by hand](4754-diversion-by-hand-keeps-old-length.md) | fixed |
| 4755 | [A restart as a flood ends takes up to an eighth of `linger_ms` off its ban](4755-listed-end-lags-and-restart-keeps-it.md) | fixed |
| 4756 | [`exempt_until` is wrong for an address inside a wider exemption](4756-inner-exemption-end-is-wrong.md) | fixed |
| 4757 | [`status` says that an exempt host with no traffic is over its limit](4757-host-exemption-blamed-for-carpet.md) | fixed |
| 4758 | [A route that equals the ban's own is reported as a refusal, and the list says that there is no blackhole](4758-identical-own-route-reads-as-refused.md) | fixed |
| 4759 | [A failed script is not run again while four others run, although eight may](4759-slow-scripts-hold-back-retry.md) | fixed |
| 4760 | [Raising `confirm_ms` lifts the ban of a flood that passes the new setting too](4760-longer-confirm-lifts-proved-ban.md) | fixed |
| 4761 | [Renaming a group withdraws its `on_sum` diversion](4761-renamed-group-loses-sum-diversion.md) | fixed |
| 4762 | [A diversion by hand that lacks some of its routes is confirmed with no warning](4762-partial-diversion-gives-no-warning.md) | fixed |
| 4763 | [While two witnesses are down, a plain `unban` cuts an exemption of 30 days to ten minutes](4763-unban-without-witnesses-cuts-exemption.md) | fixed |
| 4801 | [Raising `counters_start` and restarting wipes the saved totals, and the answers are fresh](4801-raised-counters-start-drops-totals.md) | same as 4101 |
| 4802 | [A replica with a lower `counters_start` gets OK for publishes that no total ever has](4802-other-counters-start-loses-saved.md) | same as 4102 |
| 4803 | [Behind a gateway, a saved publish is called "never applied", so the advised retry doubles it](4803-gateway-error-called-never-applied.md) | fixed |
| 4804 | [`tallycast_refresh_variables` flags a key that is at a tenth of its limit](4804-refresh-flags-exempt-key.md) | fixed |
| 4805 | [`tallycast_declare` gives ERROR after it has added the variable, and the variable's limit is not applied](4805-declare-error-after-change.md) | fixed |
| 4806 | [A refused `tallycast_reload` still changes addresses, and the replica stops saving](4806-failed-reload-moves-addresses.md) | fixed |
| 4807 | [An aggregator that restarts while two witnesses are down flags nothing in an added variable](4807-restarted-aggregator-drops-added-limit.md) | fixed |
| 4808 | [Grown keys of a healthy shard cannot be read or published while the first shard is down](4808-grown-keys-need-first-shard.md) | same as 4117 |
| 4809 | [The replica that serves a library's thin clients reports no freshness, so `TallycastStale` cannot fire](4809-library-replica-hides-staleness.md) | fixed |
| 4810 | [During a refresh, an observer is shown variables that have no name](4810-refresh-shows-nameless-variables.md) | fixed |
| 4811 | [`tallycast_last_in_rates` is false for an unknown publish whose counts have raised a flag](4811-unknown-publish-denies-rates.md) | fixed |
| 4812 | [`declare` calls observers on the caller's thread](4812-declare-calls-observer-on-own-thread.md) | fixed |
| 4813 | [`/v1/accept-loss` ignores unknown parameters, and `/v1/declare` ignores its body](4813-accept-loss-ignores-parameters.md) | fixed |
| 4814 | [A library's aggregator never reports that traffic is missing from its rates](4814-library-aggregator-reports-nothing.md) | fixed |
| 4815 | [With over 128 busy variables at an ingress, other replicas miss a flood and report nothing](4815-many-variables-hide-flood.md) | fixed |
| 4816 | [The replica that serves a library's thin clients refuses a flood's publishes, and nobody reports it](4816-busy-replica-refuses-unreported.md) | fixed |
| 4817 | [A group's Prometheus counters lose what an added prefix gets before the next scrape](4817-group-metric-skips-added-prefix.md) | fixed |
| 4901 | [A later flood on a neighbour erases an attack from the history](4901-later-flood-erases-spread-flood.md) | fixed |
| 4902 | [A published flood has no record, and a small victim gets its size](4902-published-flood-vanishes-behind-victim.md) | fixed |
| 4903 | [A flood of 20 times the limit is neither banned nor reported while a neighbour is banned](4903-unfetched-flood-is-not-reported.md) | fixed |
| 4904 | [A flood whose packets cannot be fetched is recorded as a neighbour's](4904-unfetched-flood-is-given-to-neighbour.md) | fixed |
| 4905 | [An attack from flow records starts when its flood ended, and a search for its time misses it](4905-flow-record-attack-is-dated-after-its-end.md) | fixed |
| 4906 | [Under sFlow a weak flood's record starts seconds late](4906-sflow-attack-starts-late.md) | fixed |
| 4907 | [With a long window, a record lacks its flood's first seconds](4907-long-window-attack-starts-late.md) | fixed |
| 4908 | [The ingress with 90% of a flood gets a share of 0 to 39% if it exports flow records](4908-sampled-ingress-loses-its-share.md) | fixed |
| 4909 | [A spread flood's report names a host that got none of it](4909-spread-flood-names-busy-neighbour.md) | fixed |
| 4910 | [A pulsed attack is reported as a neighbour's web traffic](4910-pulses-are-blamed-on-neighbour.md) | fixed |
| 4911 | [A neighbour's bursts make a victim's flood of 3 s last 18 s](4911-neighbours-bursts-stretch-victims-record.md) | fixed |
| 4912 | [A burst beside a large flood has no record](4912-burst-beside-flood-has-no-record.md) | fixed |
| 4913 | [The history leaves out an attack that a running actor has, and says that it is fresh](4913-silent-actors-history-is-left-out.md) | fixed |
| 4914 | [Choosing other actors empties the history with no warning](4914-new-actors-hide-history.md) | fixed |
| 4915 | [After the actors restart in turn, an attack's shares, plot and packets are of one part](4915-restarts-leave-part-of-report.md) | fixed |
| 4916 | [A search with `until` says that an attack ended when the actors restarted](4916-until-cuts-attack-at-restart.md) | fixed |
| 4917 | [After the actors restart in turn, an active alert has no victim](4917-alert-forgets-victims-after-restart.md) | fixed |
| 4918 | [One actor that cannot reach an ingress hides an alert's victims](4918-first-actor-hides-alerts-victims.md) | fixed |
| 4919 | [A victim's peak is a third of its own plot](4919-victims-peak-is-under-its-plot.md) | fixed |
| 4920 | [A spread flood's plot and packets are mostly another record's](4920-spread-floods-plot-has-the-victims-traffic.md) | fixed |
| 4921 | [The record of an IPv6 host whose /64 was banned says that nothing was done](4921-ipv6-hosts-ban-is-not-in-its-record.md) | fixed |
| 4922 | [A customer's report misses a flood that is spread over its part of a prefix](4922-search-by-group-misses-spread-flood.md) | fixed |
| 4923 | [After a group is renamed, no search finds the attacks on its sum](4923-renamed-groups-attacks-are-not-found.md) | fixed |
| 4924 | [`/v1/sample` gives an older attack's packets after an alert on a kind of traffic](4924-sample-is-of-older-attack-on-a-kind.md) | fixed |
| 4925 | [`/v1/sample` gives an older attack's packets if the first actor missed the latest](4925-sample-is-of-older-attack-after-restart.md) | fixed |
| 4926 | [An attack ends a whole hold after its flood, and a search finds it in a quiet time](4926-attack-ends-a-hold-after-its-flood.md) | fixed |
| 4927 | [Restarts during the hold make a flood of 2 s last 15 s](4927-restart-adds-the-hold-to-the-length.md) | fixed |
| 4928 | [An actor whose clock is ahead makes the history list an attack twice](4928-skewed-actor-doubles-attacks.md) | fixed |
| 4929 | [A record names a limit that its attack never passed](4929-record-takes-the-later-limit.md) | fixed |
| 4930 | [A flood on a few hosts beside a victim names no address](4930-second-flood-names-no-address.md) | fixed |
| 4931 | [A blackhole that had to wait for room is not in the attack's record](4931-late-blackhole-is-not-in-the-record.md) | fixed |
| 4932 | [`count` gives an older attack in place of the latest](4932-count-gives-an-older-attack.md) | fixed |
| 4933 | [The records of one alert have different ids, and share them with other alerts](4933-records-of-one-alert-differ-in-id.md) | fixed |
| 4934 | [An address that is banned for published counts is not its record's victim](4934-banned-address-is-no-victim.md) | fixed |
| 4935 | [A flood in one flow record is reported without its port](4935-flow-records-port-is-left-out.md) | fixed |
| 4936 | [A pcap file has nothing of the flood that got its victim banned](4936-pcap-lacks-weaker-part.md) | fixed |
| 4937 | [`tallycast attacks --count 10000` says that no replica answers](4937-full-history-cannot-be-listed.md) | fixed |
| 4938 | [One missing packet file stops `attacks --packets`](4938-one-missing-pcap-stops-the-report.md) | fixed |
| 4939 | [The pcap button of a sum's alert asks for the prefix "null"](4939-sums-pcap-button-asks-for-null.md) | fixed |
| 4940 | [The page's search says that no ban matches an address that is banned](4940-search-of-bans-misses-banned-address.md) | fixed |
| 4941 | [Later pages of past attacks stay "active" under a green badge](4941-later-pages-stay-active.md) | fixed |
| 4942 | [A report stays on the screen after its token is revoked](4942-report-outlives-revoked-token.md) | fixed |
| 4943 | [A second order's success replaces the warning that the first is not confirmed](4943-later-outcome-hides-unconfirmed-order.md) | fixed |
| 4944 | [The last search's attacks stay under a new search, with no mark](4944-old-results-stay-under-new-search.md) | fixed |
| 4945 | [One long reason pushes every ban's routes and end out of sight](4945-long-reason-hides-columns.md) | fixed |
| 5001 | [One flipped bit in one actor's file lifts a confirmed ban everywhere](5001-flipped-bit-lifts-confirmed-ban.md) | fixed |
| 5002 | [One flipped bit in one actor's file bans an address that had no traffic](5002-flipped-bit-bans-neighbour.md) | fixed |
| 5003 | [An ingress with a hung disk counts no new router, and flags none of its floods](5003-hung-disk-hides-new-routers.md) | fixed |
| 5004 | [A router that leaves an ingress with a hung disk is counted by nobody](5004-hung-disk-keeps-departed-router.md) | fixed |
| 5005 | [An actor that cannot read its history at one start erases it, and all its packets](5005-unreadable-history-is-erased.md) | fixed |
| 5006 | [One flipped bit at one actor makes the sound leader refuse every ban and unban](5006-flipped-bit-fails-all-orders.md) | fixed |
| 5007 | [While the file of JSON lines is stalled, a killed actor cannot start again](5007-stalled-lines-keep-ports.md) | fixed |
| 5008 | [`apply` aborts a replica that has no thread to spare](5008-no-thread-at-apply-kills-replica.md) | fixed |
| 5009 | [With a hung disk, SIGTERM leaves a replica half stopped for ever](5009-hung-disk-ignores-sigterm.md) | fixed |
| 5010 | [After a moment with a full disk, a replica's list of exporters is gone until its owners next change](5010-full-disk-never-stores-owners.md) | fixed |
| 5011 | [A prefix that was added while a replica's disk was full is never stored there, and nothing reports it](5011-full-disk-never-stores-prefixes.md) | fixed |
| 5012 | [One flipped bit at one actor makes the list of attacks fail at every replica](5012-flipped-bit-hides-all-attacks.md) | fixed |
| 5013 | [One flipped bit in the history keeps a replica from ever being ready or banning](5013-flipped-bit-in-history-blocks-replica.md) | fixed |
| 5014 | [In a cluster that only watches, an actor's hung disk is never reported, and its attacks are lost](5014-hung-history-is-not-reported.md) | fixed |
| 5015 | [Each kill during a rewrite leaves a whole copy of the history for ever](5015-killed-writes-leave-drafts.md) | fixed |
| 5016 | [A large rules file is refused with "rename one of the groups", and no group is named](5016-group-names-collide.md) | fixed |
| 5017 | [A ban that comes and goes while the file of JSON lines is stalled never gets a line](5017-lines-lost-after-sick-disk.md) | fixed |
| 5018 | [A stalled log at the leader stops every ban script that prints](5018-stalled-log-stops-scripts.md) | fixed |
| 5019 | [With TLS, a burst of calls at one replica leaves the actor locked after the burst has ended](5019-resting-connections-lock-actor.md) | fixed |
| 5020 | [Nine slow readers of the history take 512 MiB of a replica's memory, and each further one takes more](5020-history-readers-exhaust-memory.md) | fixed |
| 5021 | [After a restart, an actor stores no attack unless its disk has room for a second copy of the history](5021-half-full-disk-keeps-no-attack.md) | fixed |
| 5022 | [A cluster file with very many tokens takes quadratic time to read](5022-many-tokens-stall-every-load.md) | fixed |
| 5023 | [A stream of bans by hand starves the JSON lines, and most of those bans are never logged](5023-many-orders-starve-lines.md) | fixed |
| 5024 | [During a stream of bans by hand, a flood's ban script does not run, and nothing reports it](5024-many-orders-hold-up-flood-script.md) | fixed |
| 6001 | [After a rolling restart, fresh answers lack all flow records that wait for a template, and name nobody](6001-uncounted-records-are-not-named.md) | fixed |
| 6002 | [When a router turns to another replica, fresh answers lack 3 s of its traffic, and name nobody](6002-handover-is-not-named.md) | fixed |
| 6003 | [When one shard dies, publishes to a healthy shard are refused for over a second](6003-dead-shard-blocks-other-publishes.md) | fixed |
| 6004 | [A replica whose two leaves are cut from the switches flags nothing, though it hears the switches itself](6004-blind-behind-deaf-leaves.md) | fixed |
| 6005 | [A replica that lists topics of a dead shard flags no flood in a healthy one after a restart](6005-listed-topic-in-dead-shard.md) | fixed |
| 6006 | [With the switches and witnesses down, replicas that list the same topic keep different totals](6006-listed-topics-do-not-converge.md) | fixed |
| 6007 | [With the first tier of leaves dead, nothing is acknowledged, and `status` says that traffic takes another path](6007-second-tier-without-first.md) | fixed |
| 6008 | [On separate hosts a dead witness is not outlived in 3 s, so a restart that the manual allows stops all saving](6008-closed-port-goes-unnoticed.md) | fixed |
| 6009 | [A cut-off replica that takes sums names no silent publisher, and under a raised bound its answers stay fresh](6009-sums-name-nobody-without-witnesses.md) | fixed |
| 6021 | [sFlow traffic that leaves by its port of arrival counts twice, and a harmless host is banned](6021-hairpin-counts-twice.md) | fixed |
| 6022 | [IPFIX options that waited for their template replace a later rate, and a harmless host is banned](6022-waiting-options-restore-old-rate.md) | fixed |
| 6023 | [A duplicated IPFIX datagram brings an old sampling rate back, and a harmless host is banned](6023-late-options-restore-old-rate.md) | fixed |
| 6024 | [After a failed reload of ExaBGP, bans are listed as blackholed with no route, and lifted blackholes stay](6024-failed-exabgp-reload-fakes-routes.md) | fixed |
| 6025 | [After the pipe gets another path, a blackhole stays at the router after its unban, with no report](6025-moved-pipe-strands-route.md) | fixed |
| 6026 | [On an interface, IPv6 options hide a flood from a limit on its kind, and detection is full](6026-long-ipv6-headers-evade-limit.md) | fixed |
| 6027 | [With over 128 IPFIX domains at one exporter no flood is flagged, and detection is full](6027-many-domains-hide-flood.md) | fixed |
| 6028 | [After an IPFIX router's clock is set forward, a flood of 1,000 times the limit is missed with no report](6028-clock-step-hides-flood.md) | fixed |
| 6029 | [Applying the advised sampling setting does not count the flow records that waited for a rate](6029-applied-sampling-skips-waiting.md) | fixed |
| 6030 | [An unban withdraws an operator's route that differs from the ban's by a well-known community](6030-well-known-community-route-withdrawn.md) | fixed |
| 6031 | [An actor whose parent ignores SIGCHLD takes every failed script for a success](6031-ignored-sigchld-hides-failure.md) | fixed |
| 6041 | [After an upgrade, `reshard` and then `renumber` erase a tracked prefix and its saved total](6041-renumber-after-reshard-forgets-total.md) | fixed |
| 6042 | [After an upgrade, a late ingress undoes confirmed changes of prefixes](6042-late-change-file-undoes-add.md) | fixed |
| 6043 | [Two runs of `apply --prefixes` both exit with 0, and leave untracked a customer who is in both tables](6043-two-applies-mix-their-tables.md) | fixed |
| 6044 | [`apply --prefixes` lifts the bans that are confirmed while it runs](6044-apply-lifts-new-ban.md) | fixed |
| 6045 | [A backup from a replica lacks changes of prefixes that were saved before its stated time](6045-rescue-backup-takes-old-prefixes.md) | fixed |
| 6046 | [A restore stops counting a prefix that was added again, and `lost-prefixes.txt` lacks it](6046-restore-omits-readded-prefix.md) | fixed |
| 6047 | [Retiring an ingress while one shard is down drops its held counts](6047-retired-replica-drops-held-counts.md) | fixed |
| 6048 | [`apply` and `prefixes retire` both succeed, and a customer's limit is void](6048-retire-and-apply-void-a-rule.md) | fixed |
| 6049 | [Aggregators that were added by the guide store no revision, and accept a revoked token](6049-guides-aggregators-keep-no-revision.md) | fixed |
| 6050 | [After a restore, `prefixes add` keeps failing if the first replica lists its topics](6050-no-prefix-added-after-restore.md) | fixed |
| 6051 | [`restore` cannot take the witnesses' archives if their folders have one name](6051-copies-with-one-folder-name.md) | fixed |
| 6052 | [`restore` names only four of the replicas that must be restarted](6052-restore-names-four-nodes.md) | fixed |
| 6061 | [Rescuing a second shard from the same backup also takes the first one back](6061-second-rescue-rolls-back-sound-shard.md) | fixed |
| 6062 | [Against witnesses of 0.9.0, `accept-loss` empties a shard and says that nothing was changed](6062-accept-loss-empties-older-shard.md) | fixed |
| 6063 | [After a reshard of old folders, accepting one shard's loss lets the others forget theirs](6063-unnamed-shard-forgets-loss.md) | fixed |
| 6064 | [With stopped witnesses, restoring a damaged shard takes the sound shard back too](6064-damaged-shard-rolls-back-sound-one.md) | fixed |
| 6065 | [Restoring only the first shard takes the grown keys of another away](6065-partial-restore-hides-grown-keys.md) | fixed |
| 6066 | [After a restore, one replica saves counts at keys that the others say do not exist](6066-replica-keeps-keys-from-before-restore.md) | fixed |
| 6067 | [The new `backup`, `apply` and `prefixes` cannot call any node of 0.9.0](6067-commands-cannot-call-last-release.md) | fixed |
| 6068 | [`apply` takes another `counters_start`, and after the restart that it asks for no witness starts](6068-applied-counters-start-stops-witnesses.md) | fixed |
| 6081 | [An earlier order at a cut-off actor undoes a later, confirmed unban](6081-earlier-order-undoes-unban-of-part.md) | fixed |
| 6082 | [Diverting a host leaves its /24 exempt, so floods there are not banned](6082-host-diversion-leaves-prefix-exempt.md) | fixed |
| 6083 | [Diverting an exempt host silently ends its exemption, and it is blackholed again](6083-diverting-exempt-host-blackholes-it.md) | fixed |
| 6084 | [A diversion by hand loses every route while one actor has another `announce_length`](6084-other-length-withdraws-diversion.md) | fixed |
| 6085 | [A new `announce_length` diverts prefixes again that were unbanned](6085-new-length-revives-lifted-parts.md) | fixed |
| 6086 | [After an upgrade, a new end for a diversion is confirmed, and the diversion never ends](6086-upgraded-diversion-ignores-new-end.md) | fixed |
| 6087 | [After an upgrade, a retried diversion is said to be lifted while it stands](6087-retry-after-upgrade-says-lifted.md) | fixed |
| 6088 | [A flood's ban script waits for the unban scripts of all lifted bans by hand](6088-unbans-hold-up-flood-script.md) | fixed |
| 6121 | [Some revocations and edits can still be undone by an old file](6121-some-revocations-are-forgotten.md) | fixed |
| 6221 | [In a rolling upgrade, the first nodes answer every token with 503](6221-upgraded-nodes-refuse-tokens.md) | fixed |
| 6222 | [A restore that moves one ingress brings back a token that the hosts' files had revoked](6222-restore-with-new-host-revives-token.md) | fixed |
| 6223 | [After a restore onto a new host, no edit can revoke a token, and the next `apply` is refused](6223-restore-outdates-own-folder.md) | fixed |
| 6224 | [A restore from an unedited older copy moves a stopped replica back to its former host, and it cannot start](6224-restore-moves-stopped-node-back.md) | fixed |
| 6225 | [An edit of `http` alone is passed over, so witnesses whose ports are taken cannot start](6225-edited-http-port-is-ignored.md) | fixed |
| 6226 | [After an upgrade no node starts, if the applied file leaves a witness's `data_dir` to its host](6226-old-revision-stops-upgraded-nodes.md) | fixed |
| 6227 | [One restart from an older file revokes a good token, and the refusal spreads to a node that loses its folder](6227-old-file-revokes-good-token.md) | fixed |
| 6228 | [A node with an empty folder takes a revoked token, if its file is from before `found`](6228-unfounded-file-skips-token-check.md) | fixed |
| 6229 | [After an upgrade, nodes do not remember a token that a reload removed, and an older file brings it back](6229-upgraded-cluster-forgets-revocation.md) | fixed |
| 6230 | [A node that was down during a revocation by reload takes the token, though all that it asks have revoked it](6230-away-node-ignores-revocation.md) | fixed |
| 6231 | [Once `apply` has brought one token back, a reload brings back any other that was revoked before](6231-one-revival-unlocks-other-tokens.md) | fixed |
| 6232 | [An upgrade brings back the limits of an undone resharding, and a flood is not flagged](6232-upgrade-revives-abandoned-rules.md) | fixed |
| 6233 | [After a resharding is undone, no edit can revoke a token while the witnesses are down](6233-undone-reshard-voids-edits.md) | fixed |
| 6241 | [A diverted carpet keeps another customer's flood from being banned](6241-diverted-carpet-crowds-out-flood.md) | fixed |
| 6242 | [A wider announced length brings back a flood's diversion that was unbanned](6242-wider-length-revives-unbanned-diversion.md) | fixed |
| 6243 | [A ban from flow records that a higher limit lifted comes back with the old limit](6243-lifted-ban-from-flows-returns.md) | fixed |
| 6261 | [Two sound witnesses save nothing, after one with a hung disk has helped to fence one of them](6261-hung-witness-fences-another.md) | fixed |
| 6262 | [`apply` retires a replica that holds counts, though the manual says that it refuses](6262-apply-retires-replica-with-unsaved-counts.md) | fixed |
| 6263 | [A retired replica that waits to save goes on taking a revoked token](6263-retired-replica-keeps-revoked-token.md) | fixed |
| 6264 | [A retired replica that waits to save does not stop after a restore](6264-retired-replica-outlasts-restore.md) | fixed |
| 6265 | [With a clock that is behind, `reshard` turns folders from before a restore into fresh totals](6265-slow-clock-hides-reshard-of-old-folders.md) | fixed |
| 6266 | [Restoring shard 0 before the replicas start makes grown keys of shard 1 answer 404](6266-restore-before-replicas-hides-grown-keys.md) | fixed |
| 6267 | [`accept-loss --shard 0` makes grown keys of shard 1 answer 404](6267-accepted-loss-hides-grown-keys.md) | fixed |
| 6319 | [A sound shard gets no counts if the first shard is lost just after a listener's start](6319-first-grant-is-never-renewed.md) | fixed |
| 6341 | [About half of softflowd's flows are left out as repeats](6341-softflowd-half-dropped.md) | fixed |
| 6342 | [A section from inside a frame is read as the frame's start](6342-section-offset-ignored.md) | fixed |
| 6343 | [A rate holds for good after its router has stopped stating it](6343-rate-outlives-its-options.md) | fixed |
| 6361 | [With samples, the sure rate is too low for jumbo packets, and far too high for long windows](6361-sampled-sure-rate-is-wrong.md) | fixed |
| 6362 | [Under a long window, 1.15 times a limit on packets can be missed](6362-rounding-hides-weakest-long-flood.md) | fixed |
| 6363 | [A sampled flood at the sure rate is missed if its ingress is later than another](6363-late-ingress-dilutes-samples.md) | fixed |
| 6364 | [With `min_samples`, floods are missed under long windows, with rare jumbo samples, or after an outlier](6364-min-samples-forgets-entries.md) | fixed |
| 6365 | [Limits for hosts are reported as if their window were 20 ms and `min_samples` were 1](6365-host-limits-judged-by-default-window.md) | fixed |
| 6366 | [An ingress that reports in batches gets the others' shares of an alert](6366-batches-take-others-shares.md) | fixed |
| 6367 | [Under a window of 5 ms, 0.9 of the limit can be flagged if it comes in short batches](6367-overhang-flags-shortest-window.md) | fixed |
| 6381 | [A history that cannot be read is listed as empty and fresh](6381-unreadable-history-is-listed-as-fresh.md) | fixed |
| 6382 | [The backlog of a paused ingress makes a false peak](6382-backlog-makes-a-false-peak.md) | fixed |
| 6383 | [An ingress's slow answer makes a false peak](6383-slow-answer-makes-false-peak.md) | fixed |
| 6384 | [A sum's JSON line names no victim if its ingress is slow](6384-sums-line-lacks-victim.md) | fixed |
| 6385 | [A victim's sample has its neighbours' packets](6385-victims-sample-is-its-alerts.md) | fixed |
| 6386 | [A starved ingress splits an attack, and its second part has no victim](6386-starved-ingress-leaves-no-victim.md) | fixed |
| 6401 | [A clean stop saves nothing over a sound link, if the replica started cut off and missed an `apply`](6401-missed-apply-spoils-clean-stop.md) | fixed |
| 6402 | [One large `prefixes add` that loses races fills the register for good](6402-lost-races-fill-register.md) | fixed |
| 6421 | [Restarting one actor blackholes a host again, after a shorter linger had ended its ban](6421-restart-revives-expired-ban.md) | fixed |
| 6422 | [After a limit on a kind is raised, its Flowspec rule goes on discarding harmless traffic](6422-raised-limit-keeps-its-filter.md) | fixed |
| 6423 | [A Flowspec rule comes back after an unban, though its kind of traffic ended before it](6423-unbanned-filter-returns.md) | fixed |
| 6424 | [A longer linger brings back a blackhole that a change of response had lifted](6424-new-linger-revives-blackhole.md) | fixed |
| 6425 | [Adding a port to a limit's list lifts the bans that the limit had proved](6425-wider-match-lifts-ban.md) | fixed |
| 6426 | [Under a host limit, raising `confirm_ms` lifts the ban of a flood that passes the new setting too](6426-longer-confirm-lifts-host-ban.md) | fixed |
| 6427 | [An actor that was cut off brings back a ban that the others had ended](6427-cut-off-actor-revives-lifted-ban.md) | fixed |
| 6428 | [With one of two actors dead, a ban that a higher limit lifted comes back with the old limit](6428-dead-actor-revives-lifted-ban.md) | fixed |
| 6429 | [Prefixes that join a group are diverted for an ended flood on a prefix that has left it](6429-old-sum-diverts-new-member.md) | fixed |
| 6430 | [A part of a sum's diversion that the rules lifted comes back with no flood](6430-lifted-part-of-sum-returns.md) | fixed |
| 6431 | [After an upgrade, a new response withdraws a flood's diversion, and a higher limit lifts none](6431-upgraded-diversion-ignores-rules.md) | fixed |
| 6432 | [A shorter linger does not end a Flowspec rule while another kind of flood goes on](6432-shorter-linger-keeps-filter.md) | fixed |
| 6433 | [Diverting one host for 2 s silently ends its /24's exemption of 30 days](6433-host-diversion-ends-wider-exemption.md) | fixed |
| 6434 | [A wider announced length diverts an unbanned /24 again, by its neighbour's order](6434-wider-length-covers-unbanned-neighbour.md) | fixed |
| 6435 | [An order to divert a second host of a diverted /24 gets no JSON line](6435-second-hosts-order-has-no-line.md) | fixed |
| 6436 | [Adding a prefix inside a banned IPv6 host leaves its victim with no ban](6436-added-prefix-lifts-host-ban.md) | fixed |
| 6441 | [A host that served in a rehearsal takes the real cluster down when it replaces another](6441-rehearsed-host-takes-cluster-down.md) | fixed |
| 6442 | [`reshard` with a cluster file from before a renumbering drops all that was saved since, with no report](6442-rebuild-of-superseded-folders.md) | fixed |
| 6443 | [A restore onto new hosts before the replicas start brings back a revoked token and old limits](6443-restore-outranks-stopped-nodes.md) | fixed |
| 6444 | [One ingress that missed a reshard makes every node refuse a good token after a power cut](6444-one-old-file-revokes-token-everywhere.md) | fixed |
| 6445 | [After a killed restore onto a new host is run again, no edit can revoke a token, and `apply` is refused](6445-repeated-restore-leaves-folder-behind.md) | fixed |
| 6446 | [Restoring a later shard onto new hosts names a revision that no node gets, and the next `apply` is refused](6446-restore-of-moved-shard-saves-no-revision.md) | fixed |
| 6447 | [A restore onto new hosts with the files that were kept with the backup fails, if anything was applied since](6447-restore-from-kept-files-stops-witnesses.md) | fixed |
| 6448 | [A rehearsal whose cluster file lies beside the real one keeps later limits from taking effect](6448-rehearsal-stamps-real-rules.md) | fixed |
| 6449 | [Five rebuilds in one stop turn old folders into fresh totals](6449-fifth-rebuild-hides-old-folders.md) | fixed |
| 6461 | [A widened Flowspec rule comes back after an unban, though only one kind of traffic goes on](6461-widened-filter-outlasts-unban.md) | fixed |
| 6481 | [Just after a restore, nodes take a revoked token from their hosts' old files](6481-token-works-just-after-a-restore.md) | fixed |
| 6482 | [`backup` with a host's old file omits the orders, and `restore` gives the wrong advice](6482-backup-with-a-stale-file.md) | fixed |
| 6483 | [After a restore onto new witnesses' hosts, saving stays stopped unless every host gets the file](6483-moved-witnesses-are-not-found.md) | fixed |
| 6484 | [Undoing a renumbering drops added prefixes, and lists none](6484-undone-renumbering-lists-no-prefixes.md) | fixed |
| 6501 | [A one-armed router that translates addresses counts twice, and a harmless host is banned](6501-one-armed-nat-is-banned.md) | fixed |
| 6502 | [A one-armed router that samples short flows both ways counts twice](6502-one-armed-router-counts-twice.md) | fixed |
| 6503 | [A sampler that no record uses scales unsampled flows, and a harmless host is banned](6503-unused-sampler-bans.md) | fixed |
| 6504 | [sFlow between two VLANs of one trunk counts twice, and a harmless host is banned](6504-hairpin-by-other-names-is-banned.md) | fixed |
| 6505 | [sFlow that turns back bans a harmless host if its arrivals give no output](6505-hairpin-with-no-output-is-banned.md) | fixed |
| 6506 | [One lost template of port names takes away a router's known rate, and hides a flood](6506-lost-options-template-hides-flood.md) | fixed |
| 6507 | [An unused flow template in the samplers' domain leaves all records with no rate](6507-idle-template-stops-sampler.md) | fixed |
| 6508 | [After an exporter's quick restart its new template is thrown away, and a flood is hidden](6508-quick-restart-loses-new-template.md) | fixed |
| 6509 | [Two cards that number apart pass for a restart, and their template is thrown away](6509-second-card-passes-for-restart.md) | fixed |
| 6521 | [A witness whose disk has failed sends rollups that nobody can finish](6521-failed-witness-sends-rollups.md) | fixed |
| 6522 | [Thousands of huge counts stall a replica's tick](6522-huge-counts-stall-a-tick.md) | fixed |
| 6542 | [Two routers that name no agent and started together pass for one](6542-unnamed-routers-merge.md) | fixed |
| 6543 | [After an upgrade, a router that names no agent is called silent while it sends](6543-upgrade-calls-unnamed-router-silent.md) | fixed |
| 6544 | [A router that leaves its owner while the witnesses are down loses seconds](6544-turn-without-witnesses-loses.md) | fixed |
| 6561 | [A filter on the capture port makes a healthy input report drops and blindness](6561-ingress-hook-makes-false-drops.md) | fixed |
| 6562 | [After the actors restart during an attack, `count` lists too few attacks](6562-count-lists-too-few-after-restarts.md) | fixed |
| 6563 | [Beside a hung actor, `attacks` takes 13 s or more after the others restart](6563-hung-actor-stalls-history.md) | fixed |
| 6581 | [A host with an old file takes a deleted token, if it returns while another host is down](6581-removed-token-works-with-a-host-down.md) | fixed |
| 6582 | [A rebuild of the right folders stops all saving, if one replica missed the run after an undone one](6582-absent-replica-objects-to-sound-rebuild.md) | fixed |
| 6583 | [A rebuild of old folders in the stop for an upgrade drops saved totals in silence](6583-upgrade-hides-old-folders.md) | fixed |
| 6584 | [After a restore onto spare hosts, edited files cannot bring the witnesses back to their own](6584-edit-cannot-undo-a-move.md) | fixed |
| 6585 | [A rebuild after a restore onto a new host sends a witness's folder to the dead one](6585-rebuild-after-restore-keeps-dead-addresses.md) | fixed |
| 6586 | [A plain renumbering lists a retired prefix as lost](6586-renumbering-calls-removed-prefix-lost.md) | fixed |
| 6587 | [A second restore puts a replica back on a host that it has left, and it cannot start](6587-old-move-outranks-later-files.md) | fixed |
| 6601 | [Unbanning one diverted host breaks up the diversion around it](6601-host-unban-splits-diversion.md) | fixed |
| 6602 | [A cut-off actor that gets a longer linger late ends everyone's ban](6602-cut-off-actor-lifts-others-ban.md) | fixed |
| 6603 | [One apply that adds a prefix and widens a diversion to it withdraws the diversion](6603-apply-loses-widened-diversion.md) | fixed |
| 6604 | [Under a long window, splitting off a busy part flags the rest](6604-split-prefix-is-flagged.md) | fixed |
| 6605 | [A prefix that leaves with its allowed host is flagged](6605-leaving-allowed-is-flagged.md) | fixed |
| 6606 | [With Flowspec, published counts over a host's limit ban nobody](6606-published-flowspec-host-not-banned.md) | fixed |
| 6701 | [A quiet input's failure is reported after more than 2 s](6701-quiet-input-fails-unreported.md) | partly fixed |
| 6702 | [An alert outlasts its flood while the list is full or nothing is heard](6702-alert-outlasts-flood-with-no-list.md) | fixed |
| 6703 | [A host's proof can rest on traffic from its exemption](6703-host-proof-reaches-into-exemption.md) | fixed |
| 6704 | [A ban outlasts its linger under flow records, or after an actor's death](6704-ban-outlasts-short-linger.md) | fixed |
| 6705 | [An unknown publish can be saved in part](6705-unknown-publish-saved-in-part.md) | fixed |
| 6720 | [With every leaf dead, nothing is saved, though the switches and witnesses run](6720-no-leaf-stops-saving.md) | fixed |
| 6721 | [With over two switches, floods are missed though every node reaches a common switch](6721-signals-miss-the-common-switch.md) | fixed |
| 6722 | [A last witness that is behind keeps a replica that takes sums from converging](6722-lagging-witness-splits-totals.md) | fixed |
| 6723 | [A replica that takes sums and reaches no witness stays behind its peers while saving goes on](6723-sums-cut-from-witnesses-stay-behind.md) | fixed |
| 6740 | [Among a busy host's flow records, Flowspec drops its clients' traffic or bans nothing](6740-busy-hosts-flows-get-wrong-filter.md) | fixed |
| 6741 | [Records that do not show fragments ban a host under a prefix's limit on unfragmented traffic](6741-unknown-fragment-is-banned.md) | fixed |
| 6742 | [While one ingress's counts enter no rate, the other replicas say `full` and state a false sure rate](6742-blind-input-leaves-others-full.md) | fixed |
| 6743 | [A C program with a backlog of events is never told of a grown key's flag](6743-grown-keys-flag-is-never-told.md) | fixed |
| 6744 | [With Flowspec, 32 bytes of IPv6 options keep a flagged flood from ever being banned](6744-ipv6-options-escape-ban.md) | fixed |
| 6745 | [With Flowspec, a flood of IPv6 fragments in flow records is flagged and never banned](6745-ipv6-fragment-flows-escape-ban.md) | fixed |
| 6746 | [An attack from flow records gets a peak and a plot of 1.7 times its true rate](6746-flow-records-inflate-peak.md) | fixed |
| 6747 | [Neighbours' harmless flow records widen a blackhole from a /28 to the whole /24](6747-neighbours-flows-widen-blackhole.md) | fixed |
| 6748 | [A short attack is recorded as a neighbour's, if that one's flow record has just come](6748-neighbours-flow-takes-the-blame.md) | fixed |
| 6749 | [A flow record of over 2^32 packets proves no ban, though a smaller one does](6749-largest-flow-is-not-banned.md) | fixed |
| 6750 | [SYNs from and to port 0 in flow records pass a limit on SYNs, and detection is full](6750-flows-with-zero-ports-lose-flags.md) | fixed |
| 6751 | [One RST in a flow hides its SYN flood from a limit on SYNs, and detection is full](6751-one-reset-hides-syn-flow.md) | fixed |
| 6752 | [A harmless flow record makes a host's flood of 4 s last 11 s](6752-harmless-flow-prolongs-attack.md) | fixed |
| 6753 | [The Python module takes a gateway's own 200 for a saved publish](6753-python-takes-gateway-for-saved.md) | fixed |
| 6754 | [A flood of IP protocol 255 gets its victim blackholed in spite of Flowspec](6754-protocol-255-forces-blackhole.md) | fixed |
| 6760 | [On a host, `status` exits with 0 although a replica that `apply` added is dead](6760-status-omits-added-replica.md) | fixed |
| 6820 | [Later rebuilds hide old folders from a replica that was away](6820-later-rebuilds-hide-old-folders.md) | fixed |
| 6840 | [`apply --prefixes` takes back the very prefix on which a new ban rests](6840-apply-takes-back-a-bans-own-prefix.md) | fixed |
| 6841 | [A response with a new name and a wider length covers a diversion that was unbanned](6841-replaced-response-covers-unbanned-diversion.md) | fixed |
| 6860 | [A router that stamps each collector's datagram by itself counts twice](6860-restamped-datagrams-count-twice.md) | fixed |
| 6900 | [A restore that is run again fails if a witness is about to restart](6900-restore-meets-a-restarting-witness.md) | fixed |
| 6901 | [A rebuild can delete its own working copies, and fail](6901-rebuild-deletes-its-own-copies.md) | fixed |
| 6940 | [The tests of the clock no longer needed a new keeper](6940-clock-tests-lost-their-ring.md) | fixed |
| 6941 | [Huge counts of another variable crowd out the signals of a flood](6941-huge-counts-crowd-out-signals.md) | fixed |
| 6942 | [A witness answers all publishers at once when saving stops](6942-witness-answers-all-at-once.md) | open |
| 6943 | [An ingress whose clock was far ahead stays unseen for as long](6943-clock-that-was-ahead.md) | partly fixed |
| 6950 | [A ban outlasts its flood when its limit is replaced](6950-ban-outlasts-flood-when-limit-is-replaced.md) | fixed |
| 6951 | [A host's ban outlasts its linger while nothing is heard](6951-ban-stands-while-nothing-is-heard.md) | fixed |
| 6952 | [A ban ends late if its counts were heard before its packets](6952-unfollowed-counts-put-off-calm.md) | fixed |
| 6970 | [Slow answers leave an attack's sample empty](6970-slow-answers-leave-an-empty-sample.md) | fixed |
| 6971 | [Starved cores inflate a victim's peak](6971-starved-cores-inflate-a-peak.md) | fixed |
| 6980 | [An sFlow record with a protocol above 255 is read as protocol 255](6980-sflow-protocol-above-255.md) | fixed |
| 6981 | [A second `apply --prefixes` lets a split prefix be flagged for its earlier traffic](6981-second-apply-ends-the-first-ones-wait.md) | fixed |
| 6982 | [Floods are missed while each aggregator is cut from another pair of switches](6982-aggregators-cut-from-different-switches.md) | fixed |
| 7001 | [After a spell of heavy loss, replicas that take sums need 5 to 10 s to converge on a sound network](7001-whole-rollup-crawls-after-loss.md) | fixed |
| 7002 | [With the witnesses down, a replica that takes sums of a topic stays behind one that takes its updates](7002-listed-sums-stay-behind.md) | open |
| 7003 | [A witness that is cut from the other two never fills an old hole, and one hung disk then stops saving](7003-cut-witness-gets-no-answers.md) | fixed |
| 7004 | [A replica that takes updates and reaches no witness stays behind peers that take sums](7004-updates-cut-from-witnesses-stay-behind.md) | fixed |
| 7020 | [An equal route that the operator announces just after an unban is withdrawn](7020-route-after-unban-is-withdrawn.md) | fixed |
| 7021 | [A restarted ExaBGP loses a static route that equals a ban of its earlier run](7021-restarted-exabgp-loses-static-route.md) | fixed |
| 7022 | [A spread flood of few large flows is not banned until 32 records have come](7022-few-flows-escape-prefix-ban.md) | fixed |
| 7040 | [After a renumbering, a node bans and flags by superseded rules for 30 s](7040-renumbered-cluster-awaits-prefixes.md) | fixed |
| 7070 | [A burst of packets ends the ban of a flood in published counts, which goes on](7070-packets-end-ban-of-counts.md) | fixed |
| 7071 | [Renaming a group ends its host's ban while the flood goes on](7071-renamed-group-ends-ban.md) | fixed |
| 7072 | [A call that reaches its ingress late loses a flood's first packets, and can lose its victim and its ban](7072-late-call-loses-first-packets.md) | fixed |
| 7090 | [A node that starts first from old files keeps a revoked token after the others have started](7090-first-starter-keeps-revoked-token.md) | fixed |
| 7100 | [One victim with long flow records gets its whole prefix banned](7100-slow-records-of-victim-ban-prefix.md) | fixed |
| 7101 | [A neighbour with longer flow records is taken into a spread flood's ban](7101-long-records-of-neighbour-widen-ban.md) | fixed |
| 7110 | [One timed run on a busy host missed 106 floods](7110-floods-missed-on-a-busy-host.md) | partly fixed |
| 8001 | [Floods are missed when two neighbouring switches fail together](8001-neighbouring-switches-fail-together.md) | fixed |
| 8002 | [Traffic that crosses two routers counts twice, and its host is banned](8002-routers-in-series-count-twice.md) | fixed |
| 8003 | [A router that measures both ways and states no direction counts twice](8003-both-ways-with-no-direction.md) | fixed |
| 8101 | [A router that samples 1 in 1,000 is counted at 1 in 1](8101-interval-beside-population.md) | fixed |
| 8102 | [Receive offload below a VXLAN interface hides a flood](8102-offload-below-a-tunnel-hides-a-flood.md) | fixed |
| 8103 | [Frames that are dropped below a VXLAN interface are not reported](8103-drops-below-a-tunnel-are-not-reported.md) | fixed |
| 8104 | [A router's wrong rate bans a host at a hundredth of the limit](8104-swapped-rate-bans-host.md) | fixed |
| 8105 | [An exporter that multiplies its own samples gets hosts under the limit banned](8105-multiplied-counts-ban-hosts.md) | fixed |
| 8106 | [With jumbo hosts and a path of 1,500 bytes, nine floods in ten are missed](8106-jumbo-hosts-miss-floods-on-an-ordinary-path.md) | fixed |
| 8107 | [On hosts with a second address, the guide's firewall stops bans](8107-calls-leave-from-another-address.md) | fixed |
| 8108 | [A route that narrows while the nodes run is not reported](8108-narrowed-route-is-not-reported.md) | fixed |
| 8109 | [A lone replica counts records as left to another owner](8109-lone-replica-leaves-records-to-owner.md) | fixed |
| 8110 | [On a router's own port, departures fill the ring](8110-departures-fill-the-ring.md) | fixed |
| 8201 | [Removing a limit during an attack breaks `alerts` and `attacks`](8201-removed-limit-breaks-lists.md) | fixed |
| 8202 | [A host's flood gets a second record for its whole prefix](8202-extra-record-of-the-prefix.md) | fixed |
| 8203 | [Pulses through different ingresses inflate a peak](8203-pulses-inflate-a-peak.md) | fixed |
| 8204 | [Stalls join two floods, and give an alert an earlier victim](8204-stalls-join-floods.md) | fixed |
| 8205 | [The page gives an exemption's end with no date](8205-page-omits-the-date.md) | fixed |
| 8206 | [A ban on the page replaces a timed one without a word](8206-page-replaces-a-ban-unasked.md) | fixed |
| 8207 | [An open report stays active after its attack has ended](8207-open-report-stays-active.md) | fixed |
| 8208 | [A publish that is repeated with one `Idempotency-Key` counts twice](8208-repeated-publish-ignores-its-key.md) | fixed |
| 8209 | [The refusal of too many limits for hosts names the wrong number](8209-refusal-names-wrong-number-of-host-limits.md) | fixed |
| 8210 | [In Python, `read([])` is an error](8210-python-cannot-read-no-keys.md) | fixed |
| 8211 | [A read of a million keys at a taker of updates is never fresh](8211-long-read-is-never-fresh.md) | fixed |
| 8212 | [A node was ready before it could take tokens](8212-ready-node-takes-no-token.md) | fixed |
| 9051 | [An IPFIX exporter that numbers its templates is reported as losing datagrams](9051-numbered-templates-read-as-loss.md) | fixed |
| 9151 | [A leader that gives way drops JSON lines, or says that it has](9151-leader-that-gives-way-drops-lines.md) | fixed |
| 9301 | [A negative count subtracts](9301-negative-counts-subtract.md) | fixed |
| 9302 | [A host that has lost an update which nobody keeps is stale for up to 0.3 s](9302-host-waits-for-snapshots.md) | fixed |
| 9351 | [An interface's long alternative name is refused, and a short one passes for another interface](9351-long-alternative-name-is-refused.md) | fixed |
| 9352 | [A replica whose UDP port is translated is told to copy a file that is the same already](9352-translated-port-gets-a-useless-remedy.md) | fixed |
| 9353 | [Two of 3,600 fresh seeds fail](9353-two-fresh-seeds-fail.md) | open |
| 9401 | [A fresh answer lacks updates that a far switch has stamped](9401-far-stamps-missing-from-fresh.md) | fixed |
| 9402 | [A replica that starts under an overloaded input and starved cores is not ready](9402-starved-replica-never-ready.md) | fixed |
| 9403 | [After a restore, a host is banned by another limit than its group's](9403-restore-loses-groups-limit.md) | fixed |
| 9404 | [A record stays active after its prefix is allowed](9404-record-outlasts-allow.md) | fixed |
| 9405 | [A flood that ended under `alert_only` is banned when that is taken away](9405-ban-for-flood-under-alert-only.md) | fixed |
| 9406 | [A ban lasts 3.5 s too long when new rules take its flood's limit away](9406-ban-outlasts-its-removed-limit.md) | fixed |
| 9407 | [A killed rebuild can leave a folder behind](9407-killed-rebuild-leaves-folder.md) | fixed |
| 9451 | [Applied rules that are now refused stop replicas after an upgrade](9451-applied-short-window-stops-nodes.md) | fixed |
| 9452 | [A shard that is restored alone keeps old versions of the others' prefixes](9452-restored-shard-keeps-old-prefix-versions.md) | fixed |
| 9501 | [A restore that moved nodes lost the later rules of stopped nodes](9501-moved-restore-loses-later-rules.md) | fixed |
| 9502 | [A revocation succeeded while a retired replica still took the token](9502-revocation-skips-retired-replica.md) | fixed |
| 9503 | [An accepted loss brought back a revoked token and old rules](9503-accepted-loss-revives-token.md) | fixed |
| 9504 | [A repeated apply could confirm a revocation that a node lacked](9504-repeated-apply-confirms-revocation.md) | fixed |
| 9551 | [An actor that is cut off widens a Flowspec rule to a blackhole](9551-cut-off-actor-widens-ban.md) | fixed |
| 9552 | [A ban with a short linger lapses when its router falls silent](9552-ban-lapses-before-silence-shows.md) | fixed |
| 9553 | [An actor that is removed while it is cut off keeps a ban after a confirmed unban](9553-removed-actor-keeps-ban.md) | fixed |
| 9601 | [Stored templates misread a router that restarted while its replica was down](9601-stored-templates-misread-a-restarted-router.md) | fixed |
| 9602 | [A draft counts routers in series twice, and names neither](9602-draft-doubles-routers-in-series.md) | fixed |
| 9603 | [A router that numbers its datagrams for each replica can count twice at a move](9603-own-numbers-count-twice-at-a-move.md) | fixed |
| 9604 | [One stray datagram makes an ingress blind for 70 s](9604-stray-datagram-blinds-an-ingress.md) | fixed |
| 9651 | [The manual does not say that a growth can outlast a restore](9651-manual-omits-growth-through-restore.md) | fixed |
| 9652 | [One lost datagram keeps its ingress's bans for 30 s more](9652-lost-datagram-prolongs-bans.md) | fixed |
| 9701 | [A very short burst is blamed on a neighbour near the limit](9701-short-burst-names-neighbour.md) | fixed |
| 9702 | [Samples expire before their record has its turn](9702-samples-expire-before-their-record.md) | fixed |
| 9703 | [Short sampled pulses have a peak that is a fifth too low](9703-sampled-pulses-have-low-peak.md) | fixed |
| 9704 | [Thousands of floods on starved cores have extra records](9704-crowd-of-floods-has-extra-records.md) | fixed |
| 10001 | [Kestrel's whole load on a map fills the machine](10001-a-map-fills-the-machine.md) | partly fixed |
| 10002 | [Lists are slow on the small side of a cut](10002-slow-lists-beyond-a-cut.md) | fixed |
| 10201 | [An owner and its standby can both flag a router](10201-standby-and-owner-both-flag.md) | fixed |
| 10202 | [Renaming a router, or closing its listener, loses the records that wait for a template](10202-renaming-loses-waiting-records.md) | fixed |
| 10301 | [A router's rate doubles when two halves of the fast lane rejoin](10301-rate-doubles-when-halves-rejoin.md) | fixed |
| 10401 | [A second lost core can hide a short flood](10401-second-lost-core-hides-flood.md) | open |
| 10501 | [A partial subscriber names a publisher that held counts back as silent](10501-holder-named-silent.md) | fixed |
| 10601 | [On lossy long paths, an answer's age can be two round trips more than light needs](10601-loss-ages-far-proofs.md) | open |
| 10701 | [A large scan hides floods on hosts](10701-scan-of-hosts-hides-floods.md) | fixed |
| 10801 | [A replica that loses a carpet's rises flags it over a second late](10801-lost-rises-wait-for-turns.md) | fixed |
| 10901 | [A change of the paths was taken by no node, and reported by none](10901-paths-changed-unnoticed.md) | fixed |
| 10902 | [A healthy far replica was called unwell](10902-far-replica-called-unwell.md) | fixed |
| 10903 | [Waits for other nodes took a short round trip for granted](10903-waits-assume-short-paths.md) | fixed |
| 10904 | [A meter takes all memory when the common time steps](10904-meter-runs-away-at-a-step-of-time.md) | fixed |
| 11101 | [A region that had kept its own time raised false flags as a cut healed](11101-sums-of-another-keeper.md) | fixed |
| 11102 | [The simulator called the busiest key innocent](11102-a-popular-key-was-called-innocent.md) | fixed |
| 12001 | [A flood that the old rules spared is banned as new rules arrive](12001-proof-crosses-a-change-of-rules.md) | fixed |
| 12002 | [With regions, a time server that is not beside a host hides its floods](12002-far-time-server-blinds-regions.md) | fixed |
| 12003 | [Kestrel's load on a badly disturbed host missed every flood, most of them unreported](12003-kestrel-blind-on-a-disturbed-host.md) | partly fixed |
| 12101 | [A short stall could cost a replica its real time, and then floods](12101-stall-costs-real-time.md) | fixed |
| 12102 | [A far witness with an empty disk took two snapshots, and 5 to 6 s](12102-empty-far-witness-needs-two-snapshots.md) | fixed |
| 12103 | [On a full host, own totals converge seconds after the load has ended](12103-starved-replicas-stay-behind.md) | partly fixed |
| 12201 | [A node on a full host showed no weakness in time](12201-starved-node-shows-no-weakness.md) | fixed, as far as a node can answer |
| 12202 | [A replica that was cut off was called stalled](12202-cut-off-replica-called-stalled.md) | fixed |
| 12401 | [Kestrel's ordinary load is reported as weakened](12401-healthy-load-reported-as-weakened.md) | fixed |
| 12801 | [Short pulses that are rare or irregular pass policing](12801-irregular-pulses-pass-policing.md) | partly fixed |
| 12901 | [A second kind of flood passes policing whole](12901-second-kind-of-flood-passes.md) | fixed |
| 12902 | [A subject's drops include those of its dry run](12902-dry-run-counts-as-dropped.md) | fixed |
| 12903 | [Status warns of an XDP program that is gone](12903-warns-of-xdp-program-that-is-gone.md) | fixed |
| 12904 | [A replica polices the cluster's own datagrams](12904-replica-polices-own-datagrams.md) | fixed |
| 12905 | [The start of a wide carpet costs a neighbour a few packets](12905-carpet-start-costs-neighbour.md) | fixed |
| 12906 | [One rule that cannot fit keeps all later rules out](12906-large-rule-evicts-others.md) | fixed |
| 12907 | [A dry run bans its victim](12907-dry-run-bans.md) | fixed |
| 12908 | [A dry run's own limits drop inside a policing group](12908-dry-group-limits-drop.md) | fixed |
| 14001 | [A replica that had just become ready refused a publish](14001-ready-replica-refuses-a-publish.md) | fixed |
| 14002 | [A switch's thread freed a block of the C library's heap](14002-switch-frees-its-first-slots.md) | fixed |
| 14003 | [Some messages mislead a newcomer](14003-misleading-messages.md) | open |
| 14004 | [A node that ran out of memory could abort with no word of the cause](14004-any-thread-can-lack-memory.md) | fixed |
| 14401 | [A ban ends during its flood if its router's new owner dies just after a move](14401-ban-lapses-when-new-owner-dies.md) | partly fixed |
| 14402 | [An apply during an owner's clean stop loses seven seconds of its routers](14402-apply-spoils-a-clean-stop.md) | fixed |
| 14403 | [A flood gets a second record if its ingress restarts before every actor has its samples](14403-restarted-ingress-doubles-a-record.md) | fixed |
| 14404 | [An accepted loss does not take if the witnesses' clock is not past the founding](14404-accepted-loss-rests-on-the-clock.md) | fixed |
| 14405 | [A restarted actor's old route outlasts a confirmed unban by up to 15 s](14405-route-outlasts-unban-after-restart.md) | fixed |
| 14501 | [What a router sends only to another replica than its owner is missed, with no report](14501-part-of-a-router-at-another-replica.md) | fixed |
| 14502 | [A standby does not get a router that sends nothing during its owner's stop](14502-standby-misses-a-quiet-router.md) | fixed |
| 14503 | [`./dev package` fails in a fresh clone](14503-package-fails-in-a-fresh-clone.md) | fixed |
| 14701 | [A fresh answer lacks an update that a stalled switch has stamped](14701-fresh-while-a-switch-stands-still.md) | partly fixed |
| 14702 | [After a long overload, a run of takers of updates ends with wrong totals](14702-overloaded-takers-end-with-wrong-totals.md) | open |
| 15001 | [The originals of moved witnesses' folders pass for current](15001-originals-of-a-move.md) | assumption |
| 15002 | [What a dead or paused owner misses is not reported in packets](15002-lost-samples-have-no-count.md) | assumption |
| 15003 | [A local read lacked a publish that an earlier answer had shown](15003-local-read-lacks-publish.md) | fixed |
| 15004 | [A router that differs from its declaration gives wrong totals, with no report](15004-false-declarations.md) | assumption |
| 15005 | [After a change of the clock's keeper, far traffic counted for little and `status` did not say so](15005-thinned-far-sums-unreported.md) | fixed, as far as the report |
| 15007 | [A restore forgets a revocation of which no record is left](15007-restore-forgets-a-revocation.md) | assumption |
| 15008 | [One silent router holds the bans of every other router of its ingress](15008-silent-router-holds-bans-of-other-routers.md) | open |
| 15013 | [A replica that starts with old prefixes drops what passes 131,072 addresses](15013-early-addresses.md) | assumption |
| 15102 | [The benchmark takes any weakness for a report of any miss](15102-any-weakness-excused-a-miss.md) | partly fixed |
| 16001 | [Large adds made a replica drop a whole tick](16001-large-add-drops-tick.md) | fixed |
| 16002 | [After an overload, a taker's totals stand still and short for seconds](16002-overloaded-taker-stands-still.md) | open |
| 16003 | [After a cut of four seconds, a region's totals take three to five seconds to converge](16003-region-converges-slowly.md) | open |
| 16004 | [The benchmark calls totals wrong while their replica fetches a snapshot](16004-bench-calls-late-totals-wrong.md) | fixed |
| 16101 | [A restarted actor's route outlasts a confirmed unban](16101-route-outlasts-unban.md) | same as 14405 |
| 16102 | [An unban that is in force does not stop policing](16102-unban-in-force-is-still-policed.md) | fixed |
| 16103 | [Policing cannot be turned on while the witnesses are down](16103-policing-waits-for-witnesses.md) | fixed |
| 16104 | [A replica that restarts while another shard is down polices nothing](16104-other-shard-stops-policing.md) | fixed |
| 16105 | [An sFlow router hid the captured floods of its replica](16105-router-hides-captured-floods.md) | fixed |
| 16106 | [Without the way to one of two switches, no alert or ban ended](16106-all-lists-take-one-switch.md) | fixed |
| 16107 | [An ingress's restart splits one flood into two records, with no ingress missing](16107-restart-of-an-ingress-splits-a-record.md) | fixed |
| 16108 | [A flood that enters 25 ms from the switches is not policed](16108-far-ingress-is-never-policed.md) | fixed |
| 16109 | [After an `apply` during an outage, no flood was flagged for 2 s more](16109-revision-in-outage-delays-flags.md) | fixed |
| 16110 | [With sums, the last saved counts reach no replica while the witnesses are down](16110-sums-stop-without-witnesses.md) | open |
| 16201 | [When a region lost its time server, a live alert ended and its ban was lifted](16201-unsure-clock-ends-alert.md) | fixed |
| 16202 | [Under a long window, a spray made the meter throw its sums away](16202-spray-empties-long-window.md) | fixed |
| 16203 | [A moving carpet makes an actor grow without bound](16203-moving-carpet-grows-an-actor.md) | fixed |
| 16204 | [A scan under one low limit kept every host's alert from ending](16204-scan-keeps-host-alerts.md) | fixed |
| 16205 | [While one ingress used another region's core, floods through its region read half their size](16205-detour-halves-regions-sum.md) | fixed |
| 16206 | [After a gap in a long window, detection was called full while it missed floods and ended alerts](16206-gap-in-long-window.md) | fixed |
| 16207 | [Counts that came half a second late reached no far region](16207-late-counts-miss-far-regions.md) | fixed |
| 16301 | [One large add loses every key's counts of its tick](16301-large-add-drops-whole-tick.md) | same as 16001 |
| 16302 | [A publish gave `TALLYCAST_ERROR`, yet much of it was saved](16302-failed-publish-is-saved.md) | fixed |
| 16303 | [`variables publish` saved all, and exited with 1](16303-saved-publish-exits-with-1.md) | fixed |
| 16304 | [Submitting threads passed the window by gigabytes](16304-submits-pass-the-window.md) | fixed |
| 16305 | [A revoked token's connections locked out all good tokens](16305-revoked-token-keeps-connections.md) | fixed |
| 16306 | [`admit` lets a whole flood through if its counts have intervals](16306-policer-skips-intervals.md) | fixed |
| 16307 | [A fresh read had a part of a publish while its replica stopped](16307-read-at-stop-splits-publish.md) | fixed |
| 16308 | [With sums, keys that had been read stayed in memory](16308-read-keys-stay-in-memory.md) | fixed |
| 16309 | [Bodies just under 1 MiB passed the limit on large bodies](16309-bodies-pass-their-limit.md) | fixed |
| 16310 | [A `declare` that lacked memory aborted the program, or later said OK without its keys](16310-declare-short-of-memory.md) | fixed |
| 16311 | [A revoked token's publishes went on being saved](16311-revoked-token-still-publishes.md) | fixed |
| 16401 | [A router with two addresses counts twice once its replica is busy](16401-copies-count-twice-under-load.md) | fixed |
| 16402 | [A move of a router with several probes counts twice](16402-move-of-probes-counts-twice.md) | fixed |
| 16403 | [A move loses 2 s of a router with several probes](16403-move-of-probes-loses.md) | fixed |
| 16404 | [A move strands the records that wait for a template](16404-move-strands-waiting-records.md) | fixed |
| 16405 | [The notes of ten routers hide the blindness of the next](16405-notes-hide-blindness.md) | fixed |
| 16406 | [Other routers use up the room for a router's templates](16406-shared-room-for-templates.md) | fixed |
| 16407 | [XDP counts a guest's merged packet as one](16407-xdp-on-a-tap.md) | fixed |
| 16408 | [A reader that moves into XDP counts some frames twice](16408-move-into-xdp-doubles.md) | fixed |
| 16409 | [A witness outage makes a replica with many routers take gigabytes, and drop their traffic](16409-outage-takes-gigabytes.md) | fixed |
| 16410 | [Moving the most routers that are allowed stops their counting for good](16410-large-move-never-ends.md) | fixed |
| 16411 | [A handover of very many sub-agents loses 2 s of every router](16411-large-handover-loses.md) | fixed |
| 16412 | [After a reboot, flows raise no alert for as long as their timeout](16412-flows-from-before-boot.md) | fixed |
| 16413 | [A dead line card or probe of a flow router is not reported](16413-dead-probe-unreported.md) | fixed |
| 16414 | [A loss of over a million flow records is not reported](16414-large-gap-unreported.md) | fixed |
| 16415 | [A biflow's answers are put at the wrong port](16415-biflow-answers-at-wrong-port.md) | fixed |
| 16416 | [Sampled MPLS packets in elements 316 and 317 pass for chatter](16416-labelled-samples-pass-for-chatter.md) | fixed |
| 16417 | [A tunnel's interface and its port count everything twice](16417-tunnel-and-its-port.md) | fixed |
| 16501 | [A flood passes whole, and another host's harmless traffic is dropped in its place](16501-harmless-host-is-policed-for-anothers-flood.md) | fixed |
| 16502 | [Limits that overlap cost a policed host's neighbours a fifth of their traffic](16502-overlapping-limits-cost-neighbours.md) | fixed |
| 16503 | [A flood behind MPLS passes whole, while its victim's clients are dropped](16503-labelled-flood-passes.md) | fixed |
| 16504 | [A flood that outruns the replica's reader ends all policing at that ingress](16504-largest-flood-ends-policing.md) | fixed |
| 16505 | [A limit with 65 ports stops the policing of every later flood](16505-long-port-list-stops-policing.md) | fixed |
| 16506 | [Removing a limit on a kind lets the whole flood through for two seconds](16506-removed-limit-frees-flood.md) | fixed |
| 16507 | [Among 3,000 policed hosts, a victim's clients are dropped for 125 ms after its flood](16507-many-floods-slow-policing.md) | partly fixed |
| 16508 | [An ingress that restarts while one shard is down polices nothing](16508-lost-shard-ends-policing.md) | same as 16104 |
| 16509 | [An ingress whose clock is fast goes on dropping after an unban](16509-fast-clock-ignores-unban.md) | fixed |
| 16510 | [Adding or retiring a prefix around a policed victim drops its neighbours' packets](16510-added-prefix-costs-neighbours.md) | open |
| 16511 | [An overloaded ingress gives wrong records of attacks, with no missing ingress](16511-overload-shortens-a-record.md) | fixed |
| 16512 | [Two large policed sums leave no room for any later flood](16512-large-sums-fill-the-table.md) | partly fixed |
| 16513 | [Regular pulses pass at twice the limit when there is usual traffic under them](16513-pulses-over-usual-traffic-pass.md) | fixed |
| 16514 | [A harmless host is banned for another's flood, which is neither banned nor flagged](16514-harmless-host-is-banned-for-anothers-flood.md) | fixed |
| 16515 | [Routers with full tables make ExaBGP lose its sessions, and every ban](16515-full-tables-reset-exabgps-sessions.md) | fixed |
| 16516 | [A flood that keeps changing its kind passes at five times its host's limit](16516-changing-kind-passes.md) | partly fixed |
| 16601 | [With shards, a new routing table loses the traffic of a prefix that it divides](16601-gap-between-shards.md) | fixed |
| 16602 | [When the last shard is full, `apply --prefixes` retires prefixes and never adds their parts](16602-full-shard-half-applies.md) | fixed |
| 16603 | [With regions, `backup` fails after a long history of prefix changes](16603-long-history-stops-backups.md) | fixed |
| 16604 | [A restore throws away the counts that replicas hold](16604-restore-drops-held-counts.md) | partly fixed |
| 16605 | [After about 19,000 revocations, no token can be revoked again](16605-revocations-fill-the-cell.md) | fixed |
| 16606 | [On a full disk, `apply` makes the change and exits with 1](16606-lost-output-changes-the-outcome.md) | fixed |
| 16607 | [`apply` retires a replica that holds counts which it cannot save](16607-retirement-drops-held-counts.md) | fixed |
| 16608 | [A region with a core and no ingress was called cut off for good](16608-region-without-ingress-called-cut.md) | fixed |
| 16701 | [With idle cores, a carpet still hides floods and halves saving](16701-carpet-hides-floods-on-idle-cores.md) | open |
| 16702 | [The worse the hosts, the more the cluster sends to them](16702-worse-hosts-get-more-datagrams.md) | open |
| 16703 | [On separate machines, a healthy cluster calls itself weakened nearly all the time](16703-always-weak-on-separate-machines.md) | open |
| 16801 | [The record of a policed attack names no action](16801-record-omits-policing.md) | open |
| 16802 | [An exempt flood shows as ended](16802-exempt-flood-shows-as-ended.md) | open |
| 16803 | [The count of dropped packets falls when a replica restarts](16803-count-of-drops-falls.md) | open |
| 16804 | [The record of exact published counts has a peak over the true rate](16804-record-of-published-counts-peaks-too-high.md) | fixed |
| 16805 | [With regions, the page calls old figures current for 8 s](16805-page-stays-current-while-its-replica-stands-still.md) | fixed |
| 16806 | [A restart of all actors splits the record of a steady flood](16806-restart-of-all-actors-splits-a-record.md) | fixed |
| 16807 | [A sound region was called cut off, and one with no way out was called ready](16807-region-states-contradict.md) | fixed |
| 20001 | [Under heavy jitter, a cluster's first round trips misdated traffic and raised a false flag](20001-first-round-trips-trusted.md) | fixed |
| 20002 | [A stop reads whether routers are being lent while another thread sets that](20002-stop-races-with-lending.md) | fixed |
| 20100 | [A replica whose thread could not start hung, and one whose thread lacked memory aborted its program](20100-start-without-thread-hangs.md) | fixed |
| 20101 | [A program can still crash if memory runs out inside a meter or its alerts](20101-hash-tables-break-without-memory.md) | open |
| 20102 | [A witness went on asking the witness that could not give it a snapshot](20102-witness-asks-failed-server-again.md) | fixed |
| 20200 | [Backups that run at once replace each other's file](20200-rival-backups.md) | fixed |
| 20201 | [`restore` takes minutes when many hosts are silent](20201-restore-probes-in-turn.md) | fixed |
| 20202 | [`restore` does not say what it or the witnesses wait for](20202-restored-but-waiting.md) | fixed |
| 20300 | [A router that names its domains anew for each collector counts twice at a move](20300-domains-for-each-collector-count-twice.md) | fixed |
| 20301 | [A rate can double for a moment when a router is given to a replica that has never read the table of owners](20301-rate-doubles-at-an-unread-move.md) | fixed |
| 20302 | [Two seeds of the routers' owners fail, in 24,000](20302-two-rare-seeds-of-the-owners.md) | open |
| 20400 | [When all clocks stepped back, moving traffic under the limit was flagged](20400-clocks-step-back-false-flag.md) | fixed |
| 20500 | [Rules with 50,000 sums are refused](20500-rules-with-many-sums-are-refused.md) | fixed |
| 20501 | [Actors that lack cores run few scripts, and do not list their bans](20501-starved-actors-run-few-scripts.md) | open |
| 20601 | [`status` never says that two witnesses have outlived a dead third](20601-status-never-says-outlived.md) | fixed |
| 20602 | [Once an accepted variable's keys have counts, the witnesses lack the memory for a backup](20602-full-variable-has-no-backup.md) | fixed |
| 20603 | [Under a cap of 2.5 GiB, one count to an accepted variable stops the witnesses, though 1.5 GiB is enough](20603-higher-cap-kills-witnesses.md) | fixed |
| 20604 | [Refilling one witness makes the other two run out of memory, and saving stops](20604-refill-ends-other-witnesses.md) | fixed |
| 20701 | [While 17 ingresses are down or blind, no ban ends anywhere](20701-other-ingresses-hold-every-ban.md) | fixed |
| 20702 | [While a carpet moves, the script lifts no ban, not even after a confirmed unban](20702-carpet-starves-unban-scripts.md) | fixed |
| 20703 | [Under a limit for hosts, `status` does not say why a flood gets no ban](20703-unbanned-host-has-no-reason.md) | fixed |
| 20704 | [A lowered limit bans hosts for traffic that had ended under the old one](20704-lowered-limit-bans-past-traffic.md) | fixed |
| 20705 | [After the actors restart, a late flow record bans a host for traffic that was allowed](20705-restart-bans-allowed-traffic.md) | fixed |
| 20706 | [With flow records of many busy prefixes, floods are missed and no alert ends, while detection is often called full](20706-busy-table-hides-floods.md) | fixed |
| 20707 | [A program that unloads the library after closing on a hung disk dies when the disk returns](20707-unload-after-hung-disk-crashes.md) | fixed |
| 20708 | [A ban ends during its flood when the only ingress that still carries it dies](20708-sixth-ingress-holds-no-ban.md) | fixed |
| 20709 | [Under flow records, a cut of 0.2 s ends the alert of a flood that goes on](20709-short-cut-ends-live-alert.md) | fixed |
| 20801 | [A rehearsed restore runs the unban script for the real cluster's bans](20801-rehearsal-lifts-real-bans.md) | fixed |
| 20802 | [After a restore, an ingress drops the packets of an exempt host](20802-restore-polices-exempt-host.md) | fixed |
| 20803 | [Replacing the actors one at a time loses the packets of every past attack](20803-replaced-actors-lose-packets.md) | fixed |
| 20804 | [Naming other actors during a flood records an attack that never was](20804-new-actors-invent-a-record.md) | fixed |
| 20805 | [A restore splits the record of every attack that is under way](20805-restore-splits-records.md) | fixed |
| 20806 | [Where the rules only police, the first unban fails without waiting for the actors](20806-first-unban-not-confirmed.md) | fixed |
| 20807 | [After a restore, one dead actor keeps the bans that the others have suspended](20807-dead-actor-keeps-bans-suspended.md) | open |
| 21001 | [After a restore, a replica is stopped or retired as if its unsaved updates were saved](21001-restore-hides-unsaved-updates.md) | fixed |
| 21002 | [A biflow's answers are lost in silence if its egress is 0](21002-biflow-with-egress-zero.md) | fixed |
| 21003 | [A router's restart is reported as millions of lost records](21003-restart-passes-for-a-gap.md) | fixed |
| 21004 | [A tunnel and its port still count twice if the tunnel ends at a loopback address](21004-tunnel-by-another-way-counts-twice.md) | fixed |
| 21005 | [A replica refuses to start beside a tunnel that has none of its mirror's packets](21005-unrelated-tunnel-is-refused.md) | fixed |
| 21006 | [A restore makes a router's old owner count what the new one has counted](21006-restore-counts-a-moved-router-twice.md) | fixed |
| 21101 | [A move counts twice what two of a router's addresses both bring](21101-two-ways-count-twice-at-a-move.md) | fixed |
| 21102 | [A replica gets its own old end back, and every later move counts twice](21102-replica-gets-its-own-end-back.md) | fixed |
| 21103 | [A move still counts twice if only some of a router's domains are named for each collector](21103-one-part-named-anew-counts-twice.md) | fixed |
| 21104 | [After a move, a short pause of the router makes the old owner give up the records that wait for a template](21104-pause-drops-waiting-records.md) | fixed |
| 21105 | [A standby that is cut off during its owner's clean stop drops the router's traffic, and reports none of it](21105-cut-off-standby-loses-unreported.md) | fixed |
| 21106 | [Chunked publishes are refused at a fifth of the limit on bodies](21106-chunked-bodies-refused.md) | fixed |
| 21107 | [A dead line card is not reported if its router sends copies from a second address](21107-copies-hide-a-dead-card.md) | fixed |
| 21201 | [An alert ends as calm when the only ingress that still carries its flood dies](21201-last-carrier-dies-as-calm.md) | open |
| 21202 | [An alert ends as calm when its flood's router falls silent](21202-silent-router-passes-for-calm.md) | open |
| 21203 | [After a gap in a long window, a host's ban is lifted during its flood](21203-gap-in-long-window-lifts-ban.md) | open |
| 21204 | [Under a moving carpet, a large flood's script waits for about a linger](21204-unbans-delay-floods-script.md) | open |
