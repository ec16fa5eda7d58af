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
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Fewer than two witnesses are ready, so nothing is saved and every answer is stale.
      - eval_time: 10m
        alertname: TallycastStale
        exp_alerts:
          - exp_labels: {severity: ticket, role: replica, id: "0"}
            exp_annotations:
              summary: Replica 0 gives mostly stale answers.
