# Prometheus alerts for what costs money. Scrape each role in a job whose name starts with
# `tollgate`, and one cluster's five replicas in a job of their own.
#
# The limits are shares of the cluster's own clocks, so they need no tuning.
groups:
  - name: tollgate-parties
    rules:
      - alert: DeadlineNear
        expr: tollgate_deadline_seconds < tollgate_full_allowance_seconds / 2
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} forfeits a game or its seat in {{ $value | humanizeDuration }}"
          action: Restart it or give it more cores, and read its log for refused moves.

      # The judge charges a late move only when it is made, so the first half sees it coming.
      - alert: AllowanceBeingSpent
        expr: >
          tollgate_deadline_seconds < tollgate_allowance_seconds
          or tollgate_allowance_seconds < 0.9 * tollgate_full_allowance_seconds
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is late with moves or reports, or has been"
          action: Find out why. An allowance grows back a hundred times slower than it is spent.

      - alert: CutOff
        expr: tollgate_connected == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the judge, and cannot see its own deadlines"
          action: Check its network and its cluster file.

      # One replica may be away for its own upkeep, and the operator's alerts tell of that.
      - alert: FewReplicasReached
        expr: tollgate_replicas_reached < 4 and tollgate_connected == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches only {{ $value }} of the judge's five replicas"
          action: Its log names the others. Check that its firewall lets it out to their addresses.

      - alert: ClusterFileOutdated
        expr: tollgate_outdated_addresses >= 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "If {{ $labels.instance }} loses its disk, it may not find the judge again"
          action: Copy the operator's new cluster file over the old one. It needs no restart.

      - alert: StakeRunningLow
        expr: >
          tollgate_free_stake_credits < tollgate_locked_stake_credits / 9
          or tollgate_bonded == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will soon be unable to claim or challenge"
          action: Run `tollgate stake`.

      - alert: GameLost
        expr: delta(tollgate_losses[30m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has lost a game, which an honest party never should"
          action: Check the machine's memory and its model file.

      - alert: StandbyCannotDefend
        expr: tollgate_standby_uncovered_servers > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not defend its server"
          action: Its log says why. The server must name it with --standby, and sell its model.

      - alert: StandbyTooSlow
        expr: tollgate_standby_speed < tollgate_standby_needed_speed
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slower than its server has declared"
          action: Give it more cores. It may be late if its server is besieged and lost.

      - alert: StandbyDefending
        expr: tollgate_disputed_answers > 0 and tollgate_standby_late_servers >= 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is playing for a server that is late or lost"
          action: Bring the server back. Keep the standby up, which may be away for half an allowance in all.

      - alert: DeviceFailed
        expr: tollgate_device_failed > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has lost its GPU, and spends its allowance on every late move"
          action: Its log says why. It sells nothing, and plays on the processor. Restart it on a working GPU.

      - alert: WatcherFallingBehind
        expr: tollgate_watcher_lag_seconds > tollgate_challenge_window_seconds / 4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          action: Give it more cores, or a smaller --share.

      - alert: WatcherMissedWindows
        expr: increase(tollgate_watcher_missed_total[30m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Answers became final before {{ $labels.instance }} had checked them"
          action: Give it more cores, or a smaller --share.

      - alert: BuyerCheated
        expr: >
          increase(tollgate_purchases_total{outcome="cheated"}[30m]) > 0
          or ignoring (outcome) increase(tollgate_answers_overturned_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A server has lied to {{ $labels.instance }}, or has failed to defend its answer"
          action: Name the servers that you trust in `provider.only`.

  - name: tollgate-judge
    rules:
      - alert: NoLeader
        expr: max by (job) (tollgate_judge_leading) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: The judge has no leader, so nothing can be sold
          action: Run `tollgate operator status`.

      - alert: MarketClosed
        expr: max by (job) (tollgate_judge_closed * tollgate_judge_leading) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A new history waits for the operator, so nothing can be sold
          action: Run `tollgate operator reopen`.

      - alert: ReplicaRejoining
        expr: tollgate_judge_rejoining == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not rejoined"
          action: Stop no other replica. `tollgate operator status` says what it waits for.

      - alert: ReplicaCutOff
        expr: tollgate_judge_has_leader == 0 and tollgate_judge_rejoining == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears no leader"
          action: Stop no other replica, and check this one's network.

      - alert: ReplicaLagging
        expr: tollgate_judge_lag_seconds > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind its leader"
          action: Stop no other replica, and check this one's disk and network.

      - alert: ReplicaDiskFilling
        expr: tollgate_judge_claims_paused == 1 or predict_linear(tollgate_judge_disk_free_bytes[1h], 4 * 3600) < 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within four hours"
          action: Enlarge it. New claims wait while fewer than three replicas have 512 MiB free.

      - alert: TokensLost
        expr: tollgate_judge_payloads_lost > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "No replica has the tokens of {{ $value }} answers, so nobody can check those"
          action: Keep every disk that was moved aside, since one may hold the last copy.

      - alert: ReplicaLinksBroken
        expr: tollgate_judge_links_broken == 1 or rate(tollgate_judge_uncalled_held_clock_seconds[2m]) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Large messages do not pass both ways between {{ $labels.instance }} and its peers"
          action: Check its firewall, and the MTU of its paths.

      - alert: PartiesCutOff
        expr: rate(tollgate_judge_absence_held_clock_seconds[2m]) > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Most bonded parties have fallen silent at once, so {{ $labels.instance }} holds log time"
          action: Check the way from outside to every replica's port for parties. The clock is not held for ever.

      - alert: LogTimeSlow
        expr: rate(tollgate_judge_log_time_seconds[2m]) < 0.5 and tollgate_judge_leading == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Log time runs at less than half speed, so every payment is late
          action: The judge is overloaded, or a disk is slow.

      - alert: PartiesKeptOut
        expr: rate(tollgate_judge_door_held_clock_seconds[2m]) > 0.1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Bonded parties cannot get in at {{ $labels.instance }}, so it holds log time"
          action: If parties_crowded_out rises, there are too many. If not, filter the flood, which may be of buyers' accounts, and see that the replica can dial its own port.

      - alert: NoAuditor
        expr: max by (job) (tollgate_judge_models_without_auditor) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A model has no auditor, so its drawn answers wait, and ordered audits fail
          action: Run `tollgate operator audits` to see which, and have a watcher of that model take a seat.

      - alert: AuditSeatLost
        expr: max by (job) (tollgate_judge_audit_seats_lost) > max by (job) (tollgate_judge_audit_seats_lost offset 30m)
        labels: {severity: warning}
        annotations:
          summary: An auditor has missed an audit or lost a game, and its audits are drawn again
          action: Run `tollgate operator audits`, and see that enough seats are left.

      - alert: CheckOverLimit
        expr: tollgate_judge_metered_check_seconds > 0.001 or tollgate_judge_disk_reads_in_checks_total > 0
        labels: {severity: warning}
        annotations:
          summary: "A check on {{ $labels.instance }} cost over 1 ms by the work meter, or read the disk"
          action: Look for an answer with hundreds of thousands of challengers. If there is none, report a bug.

      # Only a replica that runs with --time-checks has these readings.
      - alert: ChecksSlow
        expr: >
          increase(tollgate_judge_checks_slow_total[1h]) >= 5
          and rate(tollgate_judge_checks_slow_total[1h]) / rate(tollgate_judge_check_time_seconds[1h])
          > 2 * rate(tollgate_judge_controls_slow_total[1h]) / rate(tollgate_judge_control_time_seconds[1h])
        labels: {severity: warning}
        annotations:
          summary: "Checks on {{ $labels.instance }} pass 1 ms more often than its machine explains"
          action: See whether the machine is short of memory. If not, report a bug.

  - name: tollgate-mirror
    rules:
      - alert: JudgeDeviated
        expr: tollgate_mirror_stopped == 1
        labels: {severity: page}
        annotations:
          summary: "Three replicas have signed what {{ $labels.instance }} can prove wrong, or it has missed a restore, and it has stopped"
          action: Stop buying and selling. Copy any evidence from its data directory, and run tollgate verify on it.

      - alert: ReplicaDeviated
        expr: tollgate_mirror_deviants > 0 and tollgate_mirror_stopped == 0
        labels: {severity: page}
        annotations:
          summary: "A replica has signed what {{ $labels.instance }} can prove wrong"
          action: Send the evidence to the operator. Until that replica is stopped, it can tell parties anything.

      - alert: MirrorBehind
        expr: >
          (tollgate_mirror_lag_seconds > 60 or changes(tollgate_mirror_verified_entries[2m]) == 0)
          and tollgate_mirror_stopped == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not keeping up, so the judge goes unchecked"
          action: See that it has two cores, reaches three replicas, and is of the judge's release.

      - alert: MirrorSkipped
        expr: delta(tollgate_mirror_skipped_entries[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has taken a snapshot in place of entries that were gone"
          action: Those entries rest on three replicas' word. Give it an upstream mirror, which keeps more of the log.

      - alert: MirrorLeft
        expr: increase(tollgate_mirror_departures_total[1h]) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps leaving its mirror for the judge"
          action: Its log says whether the mirror lies, lags or is out of reach. Nothing is lost, but choose another.

  - name: tollgate
    rules:
      - alert: Down
        expr: up{job=~"tollgate.*"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down, and no other alert about it can fire"
          action: Start it. A server or a watcher may be spending its allowance.
