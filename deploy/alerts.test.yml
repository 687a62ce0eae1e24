# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: all is well
    interval: 1m
    input_series:
      - {series: 'tollgate_deadline_seconds{job="tollgate"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf}
      - {series: 'tollgate_allowance_seconds{job="tollgate"}', values: 14400+0x10}
      - {series: 'tollgate_full_allowance_seconds{job="tollgate"}', values: 14400+0x10}
      - {series: 'tollgate_connected{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_replicas_reached{job="tollgate"}', values: 5 5 0 3 4 4 4 4 4 4 4}
      - {series: 'tollgate_outdated_addresses{job="tollgate"}', values: 2+0x10}
      - {series: 'tollgate_free_stake_credits{job="tollgate"}', values: 900+0x10}
      - {series: 'tollgate_locked_stake_credits{job="tollgate"}', values: 900+0x10}
      - {series: 'tollgate_bonded{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_losses{job="tollgate"}', values: 3+0x10}
      - {series: 'tollgate_watcher_lag_seconds{job="tollgate"}', values: 10+0x10}
      - {series: 'tollgate_challenge_window_seconds{job="tollgate"}', values: 600+0x10}
      - {series: 'tollgate_watcher_missed_total{job="tollgate"}', values: 3+0x10}
      - {series: 'tollgate_purchases_total{job="tollgate",outcome="cheated"}', values: 3+0x10}
      - {series: 'tollgate_judge_leading{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_judge_rejoining{job="tollgate"}', values: 0+0x10}
      - {series: 'tollgate_judge_has_leader{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_judge_log_time_seconds{job="tollgate"}', values: 0+60x10}
      - {series: 'up{job="tollgate"}', values: 1+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: a party in trouble
    interval: 1m
    input_series:
      - {series: 'tollgate_deadline_seconds{job="tollgate"}', values: 600+0x10}
      - {series: 'tollgate_allowance_seconds{job="tollgate"}', values: 14400+0x10}
      - {series: 'tollgate_full_allowance_seconds{job="tollgate"}', values: 14400+0x10}
      - {series: 'tollgate_connected{job="tollgate"}', values: 0+0x10}
      - {series: 'tollgate_replicas_reached{job="tollgate"}', values: 0+0x10}
      - {series: 'tollgate_free_stake_credits{job="tollgate"}', values: 90+0x10}
      - {series: 'tollgate_locked_stake_credits{job="tollgate"}', values: 900+0x10}
      - {series: 'tollgate_bonded{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_losses{job="tollgate"}', values: 0+1x10}
      - {series: 'tollgate_watcher_lag_seconds{job="tollgate"}', values: 200+0x10}
      - {series: 'tollgate_challenge_window_seconds{job="tollgate"}', values: 600+0x10}
      - {series: 'tollgate_watcher_missed_total{job="tollgate"}', values: 0+1x10}
      - {series: 'tollgate_purchases_total{job="tollgate",outcome="cheated"}', values: 0+1x10}
      - {series: 'up{job="tollgate"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="DeadlineNear"}', value: 1}
          - {labels: '{alertname="AllowanceBeingSpent"}', value: 1}
          - {labels: '{alertname="CutOff"}', value: 1}
          - {labels: '{alertname="StakeRunningLow"}', value: 1}
          - {labels: '{alertname="GameLost"}', value: 1}
          - {labels: '{alertname="WatcherFallingBehind"}', value: 1}
          - {labels: '{alertname="WatcherMissedWindows"}', value: 1}
          - {labels: '{alertname="BuyerCheated"}', value: 1}
          - {labels: '{alertname="Down"}', value: 1}

  - name: a party that is connected, but cannot reach the replicas that have moved
    interval: 1m
    input_series:
      - {series: 'tollgate_connected{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_replicas_reached{job="tollgate"}', values: 5 4 3 2 2 2 2 2 2 2 2}
      - {series: 'tollgate_outdated_addresses{job="tollgate"}', values: 0 1 2 3 3 3 3 3 3 3 3}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="FewReplicasReached"}', value: 1}
          - {labels: '{alertname="ClusterFileOutdated"}', value: 1}

  - name: a replica that cannot rejoin
    interval: 1m
    input_series:
      - {series: 'tollgate_judge_leading{job="tollgate"}', values: 0+0x10}
      - {series: 'tollgate_judge_rejoining{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_judge_has_leader{job="tollgate"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="NoLeader"}', value: 1}
          - {labels: '{alertname="ReplicaRejoining"}', value: 1}

  - name: a replica that is cut off
    interval: 1m
    input_series:
      - {series: 'tollgate_judge_rejoining{job="tollgate"}', values: 0+0x10}
      - {series: 'tollgate_judge_has_leader{job="tollgate"}', values: 0+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ReplicaCutOff"}', value: 1}

  - name: replicas that are half alive, and parties that cannot get in
    interval: 30s
    input_series:
      - {series: 'tollgate_judge_lag_seconds{instance="hung"}', values: 0+30x20}
      - {series: 'tollgate_judge_links_broken{instance="narrow"}', values: 1+0x20}
      - {series: 'tollgate_judge_uncalled_held_clock_seconds{instance="deaf"}', values: 0+30x20}
      - {series: 'tollgate_judge_absence_held_clock_seconds{instance="leader"}', values: 0+30x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="ReplicaLagging"}', value: 1}
          - {labels: '{alertname="ReplicaLinksBroken"}', value: 2}
          - {labels: '{alertname="PartiesCutOff"}', value: 1}

  - name: an overloaded leader
    interval: 1m
    input_series:
      - {series: 'tollgate_judge_leading{job="tollgate"}', values: 1+0x10}
      - {series: 'tollgate_judge_log_time_seconds{job="tollgate"}', values: 0+20x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="LogTimeSlow"}', value: 1}

  - name: a model whose last auditor has lost its seat, and one whose auditor has not
    interval: 1m
    input_series:
      - {series: 'tollgate_judge_models_without_auditor{job="lost"}', values: 0+0x35 1+0x5}
      - {series: 'tollgate_judge_audit_seats_lost{job="lost"}', values: 2+0x35 3+0x5}
      - {series: 'tollgate_judge_models_without_auditor{job="kept"}', values: 0+0x41}
      - {series: 'tollgate_judge_audit_seats_lost{job="kept"}', values: 2+0x41}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="NoAuditor"}', value: 1}
          - {labels: '{alertname="AuditSeatLost"}', value: 1}

  - name: a jammed port
    interval: 1m
    input_series:
      - {series: 'tollgate_judge_door_held_clock_seconds{instance="judge"}', values: 0+30x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="PartiesKeptOut"}', value: 1}

  - name: slow checks, on a quiet machine and on a noisy one
    interval: 1m
    input_series:
      - {series: 'tollgate_judge_metered_check_seconds{instance="quiet"}', values: 0.0011+0x10}
      - {series: 'tollgate_judge_checks_slow_total{instance="quiet"}', values: 0+8x10}
      - {series: 'tollgate_judge_check_time_seconds{instance="quiet"}', values: 0+8x10}
      - {series: 'tollgate_judge_controls_slow_total{instance="quiet"}', values: 0+0x10}
      - {series: 'tollgate_judge_control_time_seconds{instance="quiet"}', values: 0+1x10}
      - {series: 'tollgate_judge_checks_slow_total{instance="noisy"}', values: 0+8x10}
      - {series: 'tollgate_judge_check_time_seconds{instance="noisy"}', values: 0+8x10}
      - {series: 'tollgate_judge_controls_slow_total{instance="noisy"}', values: 0+1x10}
      - {series: 'tollgate_judge_control_time_seconds{instance="noisy"}', values: 0+1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="CheckOverLimit"}', value: 1}
          - {labels: '{alertname="ChecksSlow"}', value: 1}

  - name: a standby that a server does not name, and one that is playing for a lost server
    interval: 1m
    input_series:
      - {series: 'tollgate_standby_uncovered_servers{instance="unnamed"}', values: 1+0x10}
      - {series: 'tollgate_standby_late_servers{instance="unnamed"}', values: 1+0x10}
      - {series: 'tollgate_disputed_answers{instance="unnamed"}', values: 0+0x10}
      - {series: 'tollgate_standby_speed{instance="playing"}', values: 20+0x10}
      - {series: 'tollgate_standby_needed_speed{instance="playing"}', values: 21+0x10}
      - {series: 'tollgate_standby_uncovered_servers{instance="playing"}', values: 0+0x10}
      - {series: 'tollgate_standby_late_servers{instance="playing"}', values: 1+0x10}
      - {series: 'tollgate_disputed_answers{instance="playing"}', values: 3+0x10}
      - {series: 'tollgate_standby_late_servers{instance="defending"}', values: 0+0x10}
      - {series: 'tollgate_disputed_answers{instance="defending"}', values: 3+0x10}
      - {series: 'tollgate_disputed_answers{instance="server"}', values: 3+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="StandbyCannotDefend"}', value: 1}
          - {labels: '{alertname="StandbyDefending"}', value: 2}
          - {labels: '{alertname="StandbyTooSlow"}', value: 1}

  - name: a server whose GPU has failed
    interval: 1m
    input_series:
      - {series: 'tollgate_device_failed{instance="sound"}', values: 0+0x10}
      - {series: 'tollgate_device_failed{instance="failed"}', values: 0 0 1+0x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="DeviceFailed"}', value: 1}

  - name: a mirror that is well, and one of each kind that is not
    interval: 1m
    input_series:
      - {series: 'tollgate_mirror_verified_entries{instance="well"}', values: 0+3000x10}
      - {series: 'tollgate_mirror_lag_seconds{instance="well"}', values: 1+0x10}
      - {series: 'tollgate_mirror_skipped_entries{instance="well"}', values: 500+0x10}
      - {series: 'tollgate_mirror_deviants{instance="well"}', values: 0+0x10}
      - {series: 'tollgate_mirror_stopped{instance="well"}', values: 0+0x10}
      - {series: 'tollgate_mirror_verified_entries{instance="stopped"}', values: 7+0x10}
      - {series: 'tollgate_mirror_deviants{instance="stopped"}', values: 3+0x10}
      - {series: 'tollgate_mirror_stopped{instance="stopped"}', values: 1+0x10}
      - {series: 'tollgate_mirror_verified_entries{instance="stalled"}', values: 7+0x10}
      - {series: 'tollgate_mirror_skipped_entries{instance="stalled"}', values: 0 0 5+0x8}
      - {series: 'tollgate_mirror_deviants{instance="stalled"}', values: 1+0x10}
      - {series: 'tollgate_mirror_stopped{instance="stalled"}', values: 0+0x10}
      - {series: 'tollgate_mirror_departures_total{instance="watcher"}', values: 0+1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="JudgeDeviated"}', value: 1}
          - {labels: '{alertname="ReplicaDeviated"}', value: 1}
          - {labels: '{alertname="MirrorBehind"}', value: 1}
          - {labels: '{alertname="MirrorSkipped"}', value: 1}
          - {labels: '{alertname="MirrorLeft"}', value: 1}
