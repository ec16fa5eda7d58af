# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'tallycast_ready{role="witness",id="0"}', values: 1x12}
      - {series: 'tallycast_ready{role="witness",id="1"}', values: 1x5 stale}
      - {series: 'tallycast_ready{role="witness",id="2"}', values: 1 stale}
      - {series: 'tallycast_fresh{role="replica",id="0"}', values: 1 1 0 1 1 1 0x6}
    alert_rule_test:
      # One witness down, and one stale scrape, are not worth a call.
      - {eval_time: 4m, alertname: TallycastNotSaving}
      - {eval_time: 4m, alertname: TallycastStale}
      - eval_time: 10m
        alertname: TallycastNotSaving
        exp_alerts:
          - &not_saving
            exp_labels: {severity: page}
            exp_annotations:
              summary: A shard has fewer than two witnesses at work, so nothing in it is saved and its answers are stale.
      - eval_time: 10m
        alertname: TallycastStale
        exp_alerts:
          - exp_labels: {severity: ticket, role: replica, id: "0"}
            exp_annotations:
              summary: Replica 0 gives mostly stale answers.

  - name: all three witnesses of one shard stop, and stay down for longer than Prometheus looks back
    interval: 1m
    input_series:
      - {series: 'tallycast_shards{role="switch",id="0"}', values: 2x200}
      - {series: 'tallycast_ready{role="witness",id="0",shard="0"}', values: 1x200}
      - {series: 'tallycast_ready{role="witness",id="1",shard="0"}', values: 1x200}
      - {series: 'tallycast_ready{role="witness",id="3",shard="1"}', values: 1 1 stale}
      - {series: 'tallycast_ready{role="witness",id="4",shard="1"}', values: 1 1 stale}
      - {series: 'tallycast_ready{role="witness",id="5",shard="1"}', values: 1 1 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: TallycastNotSaving}
      - {eval_time: 3m, alertname: TallycastNotSaving, exp_alerts: [*not_saving]}
      - {eval_time: 3h, alertname: TallycastNotSaving, exp_alerts: [*not_saving]}

  - name: two witnesses run and are cut off
    interval: 1m
    input_series:
      - {series: 'tallycast_ready{role="replica",id="0"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="0"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="1"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="2"}', values: 1x9}
      - {series: 'tallycast_disk_syncs_total{role="witness",id="0"}', values: 0+100x9}
      - {series: 'tallycast_disk_syncs_total{role="witness",id="1"}', values: 0+100x4 400x5}
      - {series: 'tallycast_disk_syncs_total{role="witness",id="2"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: TallycastNotSaving}
      - {eval_time: 7m, alertname: TallycastNotSaving, exp_alerts: [*not_saving]}

  - name: two witnesses are cut off from replicas that embed the library
    interval: 1m
    input_series:
      - {series: 'tallycast_embedded_replicas{role="switch",id="0"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="0"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="1"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="2"}', values: 1x9}
      - {series: 'tallycast_disk_syncs_total{role="witness",id="0"}', values: 0+100x9}
      - {series: 'tallycast_disk_syncs_total{role="witness",id="1"}', values: 0+100x4 400x5}
      - {series: 'tallycast_disk_syncs_total{role="witness",id="2"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: TallycastNotSaving}
      - {eval_time: 7m, alertname: TallycastNotSaving, exp_alerts: [*not_saving]}

  - name: no replica gets receipts
    interval: 1m
    input_series:
      - {series: 'tallycast_ready{role="replica",id="0"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="0"}', values: 1x9}
      - {series: 'tallycast_ready{role="witness",id="1"}', values: 1x9}
      - {series: 'tallycast_updates_saved_total{role="replica",id="0"}', values: 0+100x4 400x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: TallycastNotSaving}
      - {eval_time: 7m, alertname: TallycastNotSaving, exp_alerts: [*not_saving]}

  - name: the JSON lines cannot be written
    interval: 1m
    input_series:
      - {series: 'tallycast_action_line_failures_total{id="0"}', values: 0+10x4}
      - {series: 'tallycast_action_script_failures_total{id="0"}', values: 0x4}
      - {series: 'tallycast_action_exabgp_failures_total{id="0"}', values: 0x4}
      - {series: 'tallycast_action_sync_failures_total{id="0"}', values: 0x4}
      - {series: 'tallycast_action_refusals_total{id="0"}', values: 0x4}
      - {series: 'tallycast_actions_overdue{id="0"}', values: 1x4}
    alert_rule_test:
      - eval_time: 3m
        alertname: TallycastActionsFailing
        exp_alerts:
          - exp_labels: {severity: page, id: "0"}
            exp_annotations:
              summary: Replica 0 could not act on an alert. `tallycast status` says why.
      - eval_time: 3m
        alertname: TallycastActionsOverdue
        exp_alerts:
          - exp_labels: {severity: page, id: "0"}
            exp_annotations:
              summary: Replica 0 is behind with its scripts, lines or routes. `tallycast status` says why.

  - name: two shards become one
    interval: 1m
    input_series:
      - {series: 'tallycast_shards{role="switch",id="0"}', values: 2 2 1x9}
      - {series: 'tallycast_ready{role="witness",id="0",shard="0"}', values: 1 1 stale}
      - {series: 'tallycast_ready{role="witness",id="3",shard="1"}', values: 1 1 stale}
      - {series: 'tallycast_ready{role="witness",id="0"}', values: _ _ 1x9}
      - {series: 'tallycast_ready{role="witness",id="1"}', values: _ _ 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: TallycastNotSaving}

  - name: every replica dies while the other nodes run
    interval: 1m
    input_series:
      - {series: 'tallycast_embedded_replicas{role="switch",id="0"}', values: 0x9}
      - {series: 'tallycast_ready{role="replica",id="0"}', values: 1 stale}
      - {series: 'tallycast_ready{role="replica",id="1"}', values: 1x3 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: TallycastNoReplica}
      - eval_time: 5m
        alertname: TallycastNoReplica
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No replica is ready, so floods are not flagged.

  - name: a cluster whose replicas embed the library
    interval: 1m
    input_series:
      - {series: 'tallycast_embedded_replicas{role="switch",id="0"}', values: 1x3}
    alert_rule_test:
      - {eval_time: 3m, alertname: TallycastNoReplica}

  - name: no node answers
    alert_rule_test:
      - {eval_time: 1m, alertname: TallycastNotSaving, exp_alerts: [*not_saving]}

  - name: one ExaBGP goes down, and then the other's actor dies
    interval: 1m
    input_series:
      - {series: 'tallycast_actions_exabgp_wanted{id="0"}', values: 1x6}
      - {series: 'tallycast_actions_exabgp_up{id="0"}', values: 1 0x5}
      - {series: 'tallycast_actions_exabgp_up{id="1"}', values: 1x3 stale}
      - {series: 'tallycast_actions_routes_missing{id="0"}', values: 0x3 2x2}
    alert_rule_test:
      - {eval_time: 3m, alertname: TallycastNoBgp}
      - {eval_time: 3m, alertname: TallycastRoutesMissing}
      - eval_time: 5m
        alertname: TallycastNoBgp
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No actor has an ExaBGP with a BGP session, so no ban reaches a router.
      - eval_time: 5m
        alertname: TallycastRoutesMissing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No router has 2 of the routes that bans call for. `tallycast status` says why.

  - name: a cluster that announces no routes
    interval: 1m
    input_series:
      - {series: 'tallycast_actions_exabgp_wanted{id="0"}', values: 0x3}
      - {series: 'tallycast_actions_exabgp_up{id="0"}', values: 0x3}
    alert_rule_test:
      - {eval_time: 3m, alertname: TallycastNoBgp}

  - name: a flood that starts and ends between two scrapes
    interval: 1m
    input_series:
      - {series: 'tallycast_alert{role="replica",id="0",prefix="192.0.2.0/24",rule="default"}', values: _ _ 0x4 stale}
      - {series: 'tallycast_alert{role="replica",id="1",prefix="192.0.2.0/24",rule="default"}', values: _ _ 0x4 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: TallycastFlood}
      - eval_time: 2m
        alertname: TallycastFlood
        exp_alerts:
          - exp_labels: {severity: page, prefix: 192.0.2.0/24, rule: default}
            exp_annotations:
              summary: Traffic to 192.0.2.0/24 was over the limit of the rule default.
      - {eval_time: 8m, alertname: TallycastFlood}

  - name: detection is weakened, then blind, and then a node restarts
    interval: 1m
    input_series:
      - {series: 'tallycast_detection_weakened{role="replica",id="0",cause="cuts"}', values: _ 1 stale}
      - {series: 'tallycast_detection_weakened{role="replica",id="0",cause="no_switch"}', values: _ _ 1 stale}
      - {series: 'tallycast_detection_weakened{role="replica",id="0",cause="not_ready"}', values: _ _ _ 1}
      - {series: 'tallycast_detection_blind{role="replica",id="0"}', values: 0 0 1 1}
      - {series: 'tallycast_detection_sure_bytes_per_second{role="replica",id="0"}', values: 1e9 2e9 Inf Inf}
      - {series: 'tallycast_detection_sure_packets_per_second{role="replica",id="0"}', values: Inf Inf Inf Inf}
    alert_rule_test:
      - {eval_time: 0m, alertname: TallycastWeakened}
      - {eval_time: 1m, alertname: TallycastBlind}
      - eval_time: 1m
        alertname: TallycastWeakened
        exp_alerts:
          - exp_labels: {severity: ticket, cause: cuts}
            exp_annotations:
              summary: >-
                Detection is weakened by cuts. A flood of 16Gbit/s is still sure to be flagged. `tallycast status` says
                what to do.
      - {eval_time: 2m, alertname: TallycastWeakened}
      - eval_time: 2m
        alertname: TallycastBlind
        exp_alerts:
          - exp_labels: {severity: page, cause: no_switch}
            exp_annotations:
              summary: >-
                Because of no_switch, 1 of the nodes are not sure to flag a flood at any rate. `tallycast status` says
                what to do.
      - {eval_time: 3m, alertname: TallycastBlind}

  # A far replica's answers are always stale, and one deaf aggregator is no cut.
  - interval: 1m
    input_series:
      - {series: 'tallycast_fresh{role="replica",id="0",region="asia"}', values: 0x10}
      - {series: 'tallycast_current{role="replica",id="0",region="asia"}', values: 1x10}
      - {series: 'tallycast_clock_unsynchronised{role="replica",id="0",region="asia"}', values: 1x10}
      - {series: 'tallycast_region_heard{role="aggregator",id="0",region="europe",to="asia"}', values: 0x10}
      - {series: 'tallycast_region_heard{role="aggregator",id="1",region="europe",to="asia"}', values: 1x4 0x5}
    alert_rule_test:
      - {eval_time: 10m, alertname: TallycastStale}
      - {eval_time: 4m, alertname: TallycastRegionUnheard}
      - eval_time: 10m
        alertname: TallycastRegionUnheard
        exp_alerts:
          - exp_labels: {severity: page, to: asia}
            exp_annotations:
              summary: >-
                The core of asia is not heard in 1 of the regions. `tallycast status` says whether it is lost or cut
                off.
      - eval_time: 10m
        alertname: TallycastClockUnsynchronised
        exp_alerts:
          - exp_labels: {severity: ticket, region: asia}
            exp_annotations:
              summary: In asia, 1 of the nodes cannot go by their hosts' clocks.
