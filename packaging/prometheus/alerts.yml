# Example alert rules. They expect every node's /metrics to be scraped under the job name "tallycast".
groups:
  - name: tallycast
    rules:
      # A series stays for five minutes after its alert ends, so a flood between two scrapes fires this too.
      - alert: TallycastFlood
        expr: max by (prefix, rule) (tallycast_alert)
        labels: {severity: page}
        annotations:
          summary: >-
            Traffic to {{ $labels.prefix }} {{ if $value }}is{{ else }}was{{ end }} over the limit of the rule
            {{ $labels.rule }}.

      - alert: TallycastManyFloods
        expr: max(tallycast_alerts_active) > 100
        labels: {severity: page}
        annotations:
          summary: Only the largest of {{ $value }} floods have an alert of their own. `tallycast alerts` lists all.

      # A node that is only starting is left to TallycastNodeDown.
      - alert: TallycastBlind
        expr: >
          count by (cause) (
            tallycast_detection_weakened{cause!="not_ready"} and on (role, id) tallycast_detection_blind == 1)
        labels: {severity: page}
        annotations:
          summary: >-
            Because of {{ $labels.cause }}, {{ $value }} of the nodes are not sure to flag a flood at any rate.
            `tallycast status` says what to do.

      - alert: TallycastWeakened
        expr: count by (cause) (tallycast_detection_weakened unless on (role, id) tallycast_detection_blind == 1)
        labels: {severity: ticket}
        annotations:
          summary: >-
            Detection is weakened by {{ $labels.cause }}.
            {{ range query "8 * max(tallycast_detection_sure_bytes_per_second < +Inf)" }}A flood of
            {{ .Value | humanize }}bit/s is still sure to be flagged. {{ end }}
            {{- range query "max(tallycast_detection_sure_packets_per_second < +Inf)" }}A flood of
            {{ .Value | humanize }}pps is still sure to be flagged. {{ end }}`tallycast status` says what to do.

      # Most causes hold for only a second, between two scrapes. Their series stay for five minutes.
      - alert: TallycastLapse
        expr: >
          count by (cause, state) (
            tallycast_detection_lapse_age_seconds unless on (role, id, cause) tallycast_detection_weakened)
        labels: {severity: ticket}
        annotations:
          summary: >-
            Because of {{ $labels.cause }}, detection was {{ $labels.state }} at {{ $value }} of the nodes within the
            last five minutes, so a flood may have been missed.

      # A shard whose witnesses are all down has no series, so the second part counts the shards that have some.
      # A witness that is cut off, or whose disk hangs, stays ready. The last two parts look for the replicas' heartbeats.
      # Replicas that embed the library serve no metrics, so there it also fires when none of them runs.
      - alert: TallycastNotSaving
        expr: >
          sum by (shard) (tallycast_ready{role="witness"}) < 2
          or (count(count by (shard) (tallycast_ready{role="witness"})) or vector(0))
            < (max(tallycast_shards)
               or count(count by (shard) (last_over_time(tallycast_ready{role="witness"}[1h])))
               or vector(1))
          or sum by (shard) (irate(tallycast_disk_syncs_total{role="witness"}[5m]) > bool 0) < 2
            and on () (max(tallycast_ready{role="replica"}) == 1 or max(tallycast_embedded_replicas) == 1)
          or max(irate(tallycast_updates_saved_total{role="replica"}[5m]) and tallycast_ready == 1) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: A shard has fewer than two witnesses at work, so nothing in it is saved and its answers are stale.

      - alert: TallycastNoSwitch
        expr: (sum(tallycast_ready{role="switch"}) or vector(0)) < 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No switch is running, so floods are not detected.

      # Replicas that embed the library serve no metrics.
      - alert: TallycastNoReplica
        expr: (sum(tallycast_ready{role="replica"}) or vector(0)) < 1 unless max(tallycast_embedded_replicas) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No replica is ready, so floods are not flagged.

      - alert: TallycastActionsFailing
        expr: >
          increase(tallycast_action_script_failures_total[5m]) + increase(tallycast_action_exabgp_failures_total[5m])
          + increase(tallycast_action_refusals_total[5m]) + increase(tallycast_action_line_failures_total[5m])
          + increase(tallycast_action_sync_failures_total[5m]) > 0
        labels: {severity: page}
        annotations:
          summary: Replica {{ $labels.id }} could not act on an alert. `tallycast status` says why.

      - alert: TallycastActionsOverdue
        expr: tallycast_actions_overdue > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Replica {{ $labels.id }} is behind with its scripts, lines or routes. `tallycast status` says why.

      # It fires too when every actor is dead, since each replica says whether routes are wanted.
      - alert: TallycastNoBgp
        expr: max(tallycast_actions_exabgp_wanted) == 1 and max(tallycast_actions_exabgp_up) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No actor has an ExaBGP with a BGP session, so no ban reaches a router.

      - alert: TallycastRoutesMissing
        expr: max(tallycast_actions_routes_missing) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No router has {{ $value }} of the routes that bans call for. `tallycast status` says why.

      - alert: TallycastProblems
        expr: count(tallycast_problems > 0) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Problems are reported by {{ $value }} of the nodes. `tallycast status` says what to do.

      - alert: TallycastNodeDown
        expr: up{job="tallycast"} == 0 or tallycast_ready == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The node at {{ $labels.instance }} is down or has not caught up.

      # Each region's aggregators listen for all the others.
      - alert: TallycastRegionUnheard
        expr: count by (to) (max by (region, to) (tallycast_region_heard) == 0)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: >-
            The core of {{ $labels.to }} is not heard in {{ $value }} of the regions. `tallycast status` says whether
            it is lost or cut off.

      - alert: TallycastClockUnsynchronised
        expr: count by (region) (tallycast_clock_unsynchronised == 1)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: In {{ $labels.region }}, {{ $value }} of the nodes cannot go by their hosts' clocks.

      # One scrape can fall in a few stale milliseconds, so this looks at many. Distance alone does not count.
      - alert: TallycastStale
        expr: avg_over_time(tallycast_fresh[5m]) < 0.5 unless avg_over_time(tallycast_current[5m]) >= 0.5
        labels: {severity: ticket}
        annotations:
          summary: Replica {{ $labels.id }} gives mostly stale answers.

      - alert: TallycastTrafficLost
        expr: increase(tallycast_traffic_dropped_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: Replica {{ $labels.id }} cannot read all of its traffic, so totals are too low.

      - alert: TallycastSocketOverflows
        expr: rate(tallycast_dropped_receive_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The node at {{ $labels.instance }} loses datagrams. Raise net.core.rmem_max, or give it more CPU.

      - alert: TallycastRefusedDatagrams
        expr: rate(tallycast_dropped_forged_total[5m]) + rate(tallycast_dropped_other_layout_total[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The node at {{ $labels.instance }} hears a sender with another key or prefix list.
