# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: one replica of three goes down, then all
    interval: 1m
    input_series:
      - { series: 'up{job="keelhaul", instance="r1"}', values: 1x9 0x10 }
      - { series: 'up{job="keelhaul", instance="r2"}', values: 1x19 0 0 0 }
      - { series: 'up{job="keelhaul", instance="r3"}', values: 1x19 0 0 0 }
      - { series: 'keelhaul_serving{job="keelhaul", instance="r1"}', values: 1x9 stale }
      - { series: 'keelhaul_serving{job="keelhaul", instance="r2"}', values: 1x19 stale }
      - { series: 'keelhaul_serving{job="keelhaul", instance="r3"}', values: 1x19 stale }
    promql_expr_test:
      - { eval_time: 9m, expr: ALERTS, exp_samples: [] }
      - eval_time: 19m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KeelhaulReplicaNotServing", instance="r1"}', value: 1 }]
      - eval_time: 22m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        exp_samples: [{ labels: '{alertname="KeelhaulNoMajority"}', value: 1 }]

  - name: doubt names the replica that the group waits for
    interval: 1m
    input_series:
      - { series: 'keelhaul_awaited{job="keelhaul", instance="r1", replica="r2"}', values: 0x5 }
      - { series: 'keelhaul_awaited{job="keelhaul", instance="r1", replica="r3"}', values: 0 1x4 }
    promql_expr_test:
      - eval_time: 3m
        expr: count by (alertname, replica) (ALERTS{alertstate="firing", severity="page"})
        exp_samples: [{ labels: '{alertname="KeelhaulInDoubt", replica="r3"}', value: 1 }]

  - name: doubt names the way out, with all that are awaited
    interval: 1m
    input_series:
      - { series: 'keelhaul_awaited{job="keelhaul", instance="r1", replica="r2"}', values: 0x5 }
      - { series: 'keelhaul_awaited{job="keelhaul", instance="r1", replica="r7"}', values: 0 0 0 1x2 }
      - { series: 'keelhaul_awaited{job="keelhaul", instance="r1", replica="r3"}', values: 0 1x4 }
    alert_rule_test:
      - eval_time: 3m
        alertname: KeelhaulInDoubt
        exp_alerts:
          - exp_labels: { severity: page, job: keelhaul, replica: r3 }
            exp_annotations:
              summary: keelhaul refuses requests while it waits for r3, which may be alone in holding a confirmed write.
              description: Bring it back with its disks, which loses nothing. If all that are awaited are dead, run `keelhaul go-on --dead r3,r7 --dir DIR`.

  - name: a restart is not a new epoch, but a reset after an hour's outage is, and a roll call is not
    interval: 1m
    input_series:
      - { series: 'keelhaul_epoch{job="keelhaul-reset", instance="r1"}', values: 0 1x39 0 1x18 stale _x59 1799000000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-reset", instance="r1"}', values: _ 1x39 stale 1x18 stale _x59 1799000000x60 }
      - { series: 'keelhaul_serving{job="keelhaul-reset", instance="r1"}', values: 0 1x39 0 1x18 stale _x59 1x60 }
      - { series: 'keelhaul_epoch{job="keelhaul-roll-call", instance="r1"}', values: 0 1x39 0 1x18 stale _x59 1799000000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-roll-call", instance="r1"}', values: _ 1x39 stale 1x18 stale _x59 1x60 }
      - { series: 'keelhaul_serving{job="keelhaul-roll-call", instance="r1"}', values: 0 1x39 0 1x18 stale _x59 1x60 }
    promql_expr_test:
      - { eval_time: 30m, expr: ALERTS, exp_samples: [] }
      - { eval_time: 43m, expr: ALERTS, exp_samples: [] }
      - eval_time: 125m
        expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KeelhaulNewEpoch", job="keelhaul-reset"}', value: 1 }]
      - { eval_time: 170m, expr: ALERTS, exp_samples: [] }

  - name: a replay of an earlier epoch is not a new one, but an epoch that falls is, even a roll call's, at once or after an outage
    interval: 1m
    input_series:
      - { series: 'keelhaul_epoch{job="keelhaul-a", instance="r1"}', values: 1799000000x9 1 1 1799000000x7 1700000000x150 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-a", instance="r1"}', values: 1x9 stale _ 1x158 }
      - { series: 'keelhaul_serving{job="keelhaul-a", instance="r1"}', values: 1x9 0 0 1x158 }
      - { series: 'keelhaul_epoch{job="keelhaul-b", instance="r1"}', values: 1799000000x59 stale _x59 1700000000x50 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-b", instance="r1"}', values: 1x59 stale _x59 1x50 }
      - { series: 'keelhaul_serving{job="keelhaul-b", instance="r1"}', values: 1x59 stale _x59 1x50 }
    promql_expr_test:
      - { eval_time: 11m, expr: ALERTS, exp_samples: [] }
      - eval_time: 45m
        expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KeelhaulNewEpoch", job="keelhaul-a"}', value: 1 }]
      - eval_time: 125m
        expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KeelhaulNewEpoch", job="keelhaul-b"}', value: 1 }]
      - { eval_time: 165m, expr: ALERTS, exp_samples: [] }

  - name: nor is the end of such a replay, unless there was a reset, even one that a roll call followed or undid
    interval: 1m
    input_series:
      - { series: 'keelhaul_epoch{job="keelhaul-same", instance="r1"}', values: 1799000000x39 stale _x4 1 1 1799000000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-same", instance="r1"}', values: 1799000000x39 stale _x4 1 1 1799000000x60 }
      - { series: 'keelhaul_serving{job="keelhaul-same", instance="r1"}', values: 1x39 stale _x4 0 0 1x60 }
      - { series: 'keelhaul_epoch{job="keelhaul-new", instance="r1"}', values: 1799000000x39 stale _x4 1 1 1799003000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-new", instance="r1"}', values: 1799000000x39 stale _x4 1 1 1799002900x60 }
      - { series: 'keelhaul_serving{job="keelhaul-new", instance="r1"}', values: 1x39 stale _x4 0 0 1x60 }
      - { series: 'keelhaul_epoch{job="keelhaul-undone", instance="r1"}', values: 1799000000x39 stale _x4 1 1 1799003000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-undone", instance="r1"}', values: 1799000000x39 stale _x4 1x62 }
      - { series: 'keelhaul_serving{job="keelhaul-undone", instance="r1"}', values: 1x39 stale _x4 0 0 1x60 }
      - { series: 'keelhaul_epoch{job="keelhaul-had-fallen", instance="r1"}', values: 1799000000x4 1700000000x41 1700003000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul-had-fallen", instance="r1"}', values: 1799000000x4 1700000000x41 1700003000x60 }
      - { series: 'keelhaul_serving{job="keelhaul-had-fallen", instance="r1"}', values: 1x107 }
    promql_expr_test:
      - { eval_time: 46m, expr: ALERTS, exp_samples: [] }
      - eval_time: 49m
        expr: count by (job) (ALERTS{alertstate="firing", alertname="KeelhaulNewEpoch"})
        exp_samples:
          - { labels: '{job="keelhaul-new"}', value: 1 }
          - { labels: '{job="keelhaul-undone"}', value: 1 }
          - { labels: '{job="keelhaul-had-fallen"}', value: 1 }

  - name: a group that does not serve after a reset pages meanwhile, and names the reset once it serves
    interval: 1m
    input_series:
      - { series: 'up{job="keelhaul", instance="r1"}', values: 1x107 }
      - { series: 'keelhaul_epoch{job="keelhaul", instance="r1"}', values: 1799000000x39 stale _x4 1 1 1799003000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul", instance="r1"}', values: 1799000000x39 stale _x59 1799003000x7 }
      - { series: 'keelhaul_serving{job="keelhaul", instance="r1"}', values: 1x39 stale _x4 0x54 1x7 }
    promql_expr_test:
      - eval_time: 50m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        exp_samples: [{ labels: '{alertname="KeelhaulNoMajority"}', value: 1 }]
      - eval_time: 105m
        expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        exp_samples: [{ labels: '{alertname="KeelhaulNewEpoch"}', value: 1 }]

  - name: a replica that is cut off with a higher epoch does not keep the page up
    interval: 1m
    input_series:
      - { series: 'keelhaul_epoch{job="keelhaul", instance="r1"}', values: 1899000000x39 1799000000x80 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul", instance="r1"}', values: 1899000000x39 1799000000x80 }
      - { series: 'keelhaul_serving{job="keelhaul", instance="r1"}', values: 1x120 }
      - { series: 'keelhaul_epoch{job="keelhaul", instance="r3"}', values: 1899000000x120 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul", instance="r3"}', values: 1899000000x120 }
      - { series: 'keelhaul_serving{job="keelhaul", instance="r3"}', values: 1x39 0x80 }
    promql_expr_test:
      - eval_time: 45m
        expr: count by (job) (ALERTS{alertstate="firing", alertname="KeelhaulNewEpoch"})
        exp_samples:
          - { labels: '{job="keelhaul"}', value: 1 }
      - { eval_time: 100m, expr: 'count(ALERTS{alertname="KeelhaulNewEpoch"})', exp_samples: [] }

  - name: a witness of a lost write pages, whether it comes before the first scrape or long after
    interval: 1m
    input_series:
      - { series: 'keelhaul_lost_revisions_total{job="keelhaul-early", instance="r1"}', values: 1x49 1x60 }
      - { series: 'keelhaul_uptime_seconds{job="keelhaul-early", instance="r1"}', values: 9000+60x49 10+60x60 }
      - { series: 'keelhaul_lost_revisions_total{job="keelhaul-late", instance="r1"}', values: 0x49 1x60 }
      - { series: 'keelhaul_uptime_seconds{job="keelhaul-late", instance="r1"}', values: 9000+60x110 }
    promql_expr_test:
      - { eval_time: 49m, expr: ALERTS, exp_samples: [] }
      - eval_time: 51m
        expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        exp_samples:
          - { labels: '{alertname="KeelhaulLostWrite", job="keelhaul-early"}', value: 1 }
          - { labels: '{alertname="KeelhaulLostWrite", job="keelhaul-late"}', value: 1 }
      - { eval_time: 85m, expr: ALERTS, exp_samples: [] }

  - name: auditing that ends with an epoch pages until it is on again, and auditing that is turned off never does
    interval: 1m
    input_series:
      - { series: 'keelhaul_epoch{job="keelhaul-wiped", instance="r1"}', values: 1x9 stale _x59 2x60 }
      - { series: 'keelhaul_serving{job="keelhaul-wiped", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_audited{job="keelhaul-wiped", instance="r1"}', values: 1x9 stale _x59 0x49 1x10 }
      - { series: 'keelhaul_epoch{job="keelhaul-kept", instance="r1"}', values: 1x9 stale _x59 2x60 }
      - { series: 'keelhaul_serving{job="keelhaul-kept", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_audited{job="keelhaul-kept", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_epoch{job="keelhaul-off", instance="r1"}', values: 1x9 stale _x59 2x60 }
      - { series: 'keelhaul_serving{job="keelhaul-off", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_audited{job="keelhaul-off", instance="r1"}', values: 1x4 0x4 stale _x59 0x60 }
    promql_expr_test:
      - { eval_time: 60m, expr: 'ALERTS{alertname="KeelhaulAuditingStopped"}', exp_samples: [] }
      - eval_time: 115m
        expr: count by (job) (ALERTS{alertname="KeelhaulAuditingStopped", alertstate="firing"})
        exp_samples: [{ labels: '{job="keelhaul-wiped"}', value: 1 }]
      - { eval_time: 125m, expr: 'ALERTS{alertname="KeelhaulAuditingStopped"}', exp_samples: [] }

  - name: a roll call pages if it lacks an index that was scraped, and not after an honest blackout
    interval: 1m
    input_series:
      - { series: 'keelhaul_confirmed_index{job="keelhaul-old", instance="r1"}', values: 100+10x9 stale _x59 9000+10x60 }
      - { series: 'keelhaul_roll_call_kept_index{job="keelhaul-old", instance="r1", epoch="7"}', values: _x70 189x60 }
      - { series: 'keelhaul_roll_call_opened_index{job="keelhaul-old", instance="r1", epoch="7"}', values: _x70 9000x60 }
      # Its machines show their old index for ten minutes, until the last one boots.
      - { series: 'keelhaul_confirmed_index{job="keelhaul-slow", instance="r1"}', values: 100+10x9 stale _x49 150x9 9000+10x60 }
      - { series: 'keelhaul_roll_call_kept_index{job="keelhaul-slow", instance="r1", epoch="7"}', values: _x70 150x60 }
      - { series: 'keelhaul_roll_call_opened_index{job="keelhaul-slow", instance="r1", epoch="7"}', values: _x70 9000x60 }
      # This group is made anew after five minutes.
      - { series: 'keelhaul_confirmed_index{job="keelhaul-anew", instance="r1"}', values: 100+10x4 2x4 stale _x59 9000+10x60 }
      - { series: 'keelhaul_roll_call_kept_index{job="keelhaul-anew", instance="r1", epoch="7"}', values: _x70 2x60 }
      - { series: 'keelhaul_roll_call_opened_index{job="keelhaul-anew", instance="r1", epoch="7"}', values: _x70 9000x60 }
      - { series: 'keelhaul_serving{job="keelhaul-old", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_serving{job="keelhaul-slow", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_serving{job="keelhaul-anew", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_serving{job="keelhaul-idle", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_serving{job="keelhaul-busy", instance="r1"}', values: 1x9 stale _x59 1x60 }
      - { series: 'keelhaul_confirmed_index{job="keelhaul-idle", instance="r1"}', values: 100+10x9 stale _x59 9000+10x60 }
      - { series: 'keelhaul_roll_call_kept_index{job="keelhaul-idle", instance="r1", epoch="7"}', values: _x70 190x60 }
      - { series: 'keelhaul_roll_call_opened_index{job="keelhaul-idle", instance="r1", epoch="7"}', values: _x70 9000x60 }
      - { series: 'keelhaul_confirmed_index{job="keelhaul-busy", instance="r1"}', values: 100+10x9 stale _x59 9005+10x60 }
      - { series: 'keelhaul_roll_call_kept_index{job="keelhaul-busy", instance="r1", epoch="7"}', values: _x70 195x60 }
      - { series: 'keelhaul_roll_call_opened_index{job="keelhaul-busy", instance="r1", epoch="7"}', values: _x70 9000x60 }
    promql_expr_test:
      - { eval_time: 69m, expr: ALERTS, exp_samples: [] }
      - eval_time: 95m
        expr: count by (alertname, job, epoch) (ALERTS{alertstate="firing", severity="page"})
        exp_samples:
          - { labels: '{alertname="KeelhaulRolledBack", job="keelhaul-old", epoch="7"}', value: 1 }
          - { labels: '{alertname="KeelhaulRolledBack", job="keelhaul-slow", epoch="7"}', value: 1 }
      - { eval_time: 105m, expr: ALERTS, exp_samples: [] }

  - name: what each process counts before its first scrape adds up, and a process that never grows older is restarting
    interval: 1m
    input_series:
      - { series: 'keelhaul_events_total{job="keelhaul", instance="r1", kind="record-lost"}', values: 2x89 }
      - { series: 'keelhaul_uptime_seconds{job="keelhaul", instance="r1"}', values: 5+60x29 5+60x29 5+60x29 }
      - { series: 'keelhaul_leader_changes_total{job="keelhaul", instance="r2"}', values: 6x89 }
      - { series: 'keelhaul_uptime_seconds{job="keelhaul", instance="r2"}', values: 9000+60x59 5+60x4 5+60x24 }
      - { series: 'keelhaul_uptime_seconds{job="keelhaul", instance="r3"}', values: 9000+60x49 5x39 }
    promql_expr_test:
      - { eval_time: 59m, expr: ALERTS, exp_samples: [] }
      - eval_time: 70m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KeelhaulRepeatedDamage", instance="r1"}', value: 1 }
          - { labels: '{alertname="KeelhaulLeaderChurn"}', value: 1 }
          - { labels: '{alertname="KeelhaulRestarting", instance="r3"}', value: 1 }

  - name: a renewal that is half copied raises no alert, but a file that stays damaged does
    interval: 1m
    input_series:
      - { series: 'keelhaul_damaged_files{job="keelhaul", instance="r1"}', values: 0 1 0x8 2x10 }
    promql_expr_test:
      - { eval_time: 9m, expr: ALERTS, exp_samples: [] }
      - eval_time: 17m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KeelhaulDamagedFiles", instance="r1"}', value: 1 }]

  - name: a new epoch in a group that has been watched for only five minutes
    interval: 1m
    input_series:
      - { series: 'keelhaul_epoch{job="keelhaul", instance="r1"}', values: 0 1x4 1799000000x60 }
      - { series: 'keelhaul_last_reset_epoch{job="keelhaul", instance="r1"}', values: _ 1x4 1799000000x60 }
      - { series: 'keelhaul_serving{job="keelhaul", instance="r1"}', values: 0 1x65 }
    promql_expr_test:
      - { eval_time: 4m, expr: ALERTS, exp_samples: [] }
      - eval_time: 8m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KeelhaulNewEpoch"}', value: 1 }]

  - name: steps of the clock are no restarts, and a disk that fills is seen beforehand
    interval: 1m
    input_series:
      - { series: 'process_start_time_seconds{job="keelhaul", instance="r1"}', values: 1+1x20 }
      - { series: 'keelhaul_uptime_seconds{job="keelhaul", instance="r1"}', values: 0+60x20 }
      - { series: 'keelhaul_uptime_seconds{job="keelhaul", instance="r2"}', values: 70 10 70 10 70 10 70 10+60x13 }
      - { series: 'keelhaul_state_bytes{job="keelhaul", instance="r3"}', values: 2000000000x20 }
      - { series: 'keelhaul_disk_free_bytes{job="keelhaul", instance="r3"}', values: 500000000x20 }
    promql_expr_test:
      - eval_time: 15m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KeelhaulRestarting", instance="r2"}', value: 1 }
          - { labels: '{alertname="KeelhaulDiskNearlyFull", instance="r3"}', value: 1 }

  - name: tiny keys fill the quota though the state is small, and history does not fill it
    interval: 1m
    input_series:
      - { series: 'keelhaul_quota_bytes{job="tiny"}', values: 1000x20 }
      - { series: 'keelhaul_state_bytes{job="tiny"}', values: 600x20 }
      - { series: 'keelhaul_data_bytes{job="tiny"}', values: 900x20 }
      - { series: 'keelhaul_quota_bytes{job="history"}', values: 1000x20 }
      - { series: 'keelhaul_state_bytes{job="history"}', values: 900x20 }
      - { series: 'keelhaul_data_bytes{job="history"}', values: 100x20 }
    promql_expr_test:
      - eval_time: 18m
        expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        exp_samples: [{ labels: '{alertname="KeelhaulNearQuota", job="tiny"}', value: 1 }]

  - name: a backup's age outlives the replica that knew it, and a group with no backup is noticed
    interval: 5m
    input_series:
      - { series: 'keelhaul_serving{job="never"}', values: 1x700 }
      - { series: 'keelhaul_serving{job="once"}', values: 1x700 }
      - { series: 'keelhaul_serving{job="yesterday"}', values: 1x700 }
      - { series: 'keelhaul_backup_age_seconds{job="never"}', values: _x580 +Inf +Inf +Inf }
      - { series: 'keelhaul_backup_age_seconds{job="once"}', values: 0+300x3 stale }
      - { series: 'keelhaul_backup_age_seconds{job="yesterday", instance="r1"}', values: 0+300x700 }
      - { series: 'keelhaul_backup_age_seconds{job="yesterday", instance="r2"}', values: _x300 0+300x3 stale }
    promql_expr_test:
      - eval_time: 47h
        expr: ALERTS{alertname="KeelhaulBackupOld"}
      - eval_time: 49h
        expr: count by (job) (ALERTS{alertname="KeelhaulBackupOld"})
        exp_samples: [{ labels: '{job="never"}', value: 1 }, { labels: '{job="once"}', value: 1 }]

  - name: certificates near their end and past it raise tickets, and a stranger's does not
    interval: 1m
    input_series:
      - { series: 'keelhaul_expiring_certificates{job="near"}', values: 3x20 }
      - { series: 'keelhaul_expiring_certificates{job="past"}', values: 0x20 }
      - { series: 'keelhaul_refused_certificates_total{job="past", reason="expired"}', values: 0+5x20 }
      - { series: 'keelhaul_refused_certificates_total{job="near", reason="untrusted"}', values: 0+5x20 }
    promql_expr_test:
      - eval_time: 18m
        expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KeelhaulCertificatesExpiring", job="near"}', value: 1 }
          - { labels: '{alertname="KeelhaulExpiredCertificateRefused", job="past"}', value: 1 }

  - name: failing requests name the commonest refusal
    interval: 1m
    input_series:
      - { series: 'keelhaul_requests_total{job="north", outcome="answered"}', values: 0+50x20 }
      - { series: 'keelhaul_requests_total{job="north", outcome="refused"}', values: 0+50x20 }
      - { series: 'keelhaul_refusals_total{job="north", reason="cold"}', values: 0+40x20 }
      - { series: 'keelhaul_refusals_total{job="north", reason="overloaded"}', values: 0+10x20 }
      - { series: 'keelhaul_refusals_total{job="south", reason="damaged"}', values: 0+90x20 }
    alert_rule_test:
      - eval_time: 18m
        alertname: KeelhaulRequestsFailing
        exp_alerts:
          - exp_labels: { job: north, severity: ticket }
            exp_annotations:
              summary: north refuses or fails 50% of requests.
              description: The commonest refusal is cold. See REFUSALS.md.

  - name: a gateway that fails raises a ticket, only all of a job's page, and none counts as a replica
    interval: 1m
    input_series:
      - { series: 'up{job="gateways-north", instance="sound"}', values: 1x20 }
      - { series: 'keelhaul_gateway_ready{job="gateways-north", instance="sound"}', values: 1x20 }
      - { series: 'keelhaul_gateway_moves_total{job="gateways-north", instance="sound"}', values: 0+1x20 }
      - { series: 'up{job="gateways-north", instance="down"}', values: 0x20 }
      - { series: 'keelhaul_gateway_moves_total{job="gateways-north", instance="restless"}', values: 0+5x20 }
      - { series: 'keelhaul_gateway_damaged_keys{job="gateways-north", instance="rotten"}', values: 1x20 }
      - { series: 'up{job="gateways-south", instance="cut"}', values: 1x20 }
      - { series: 'keelhaul_gateway_ready{job="gateways-south", instance="cut"}', values: 0x20 }
    promql_expr_test:
      - eval_time: 18m
        expr: count by (alertname, job, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KeelhaulGatewayNotServing", job="gateways-north", instance="down"}', value: 1 }
          - { labels: '{alertname="KeelhaulGatewayUnsteady", job="gateways-north", instance="restless"}', value: 1 }
          - { labels: '{alertname="KeelhaulGatewayDamagedKeys", job="gateways-north", instance="rotten"}', value: 1 }
          - { labels: '{alertname="KeelhaulGatewayNotServing", job="gateways-south", instance="cut"}', value: 1 }
          - { labels: '{alertname="KeelhaulNoGateway", job="gateways-south"}', value: 1 }

  - name: a mirror that is down, behind, broken or holds a loss raises a ticket, and a short stall does not
    interval: 1m
    input_series:
      - { series: 'up{job="mirrors", instance="sound"}', values: 1x20 }
      - { series: 'keelhaul_mirror_lag_seconds{job="mirrors", instance="sound"}', values: 0.4x15 40 100 160 0.4 }
      - { series: 'keelhaul_mirror_losses{job="mirrors", instance="sound"}', values: 0x20 }
      - { series: 'keelhaul_mirror_gaps_total{job="mirrors", instance="sound"}', values: 1x20 }
      - { series: 'keelhaul_mirror_damages_total{job="mirrors", instance="sound"}', values: 0x20 }
      - { series: 'keelhaul_mirror_uptime_seconds{job="mirrors", instance="sound"}', values: 7200+60x20 }
      - { series: 'keelhaul_mirror_gaps_total{job="mirrors", instance="returned"}', values: 1x20 }
      - { series: 'keelhaul_mirror_damages_total{job="mirrors", instance="returned"}', values: 0x20 }
      - { series: 'keelhaul_mirror_uptime_seconds{job="mirrors", instance="returned"}', values: 5+60x20 }
      - { series: 'up{job="mirrors", instance="down"}', values: 0x20 }
      - { series: 'up{job="mirrors", instance="behind"}', values: 1x20 }
      - { series: 'keelhaul_mirror_lag_seconds{job="mirrors", instance="behind"}', values: 0+60x20 }
      - { series: 'keelhaul_mirror_losses{job="mirrors", instance="wiped"}', values: 0x10 1x10 }
      - { series: 'keelhaul_mirror_damages_total{job="mirrors", instance="rotten"}', values: 0x10 1x10 }
    promql_expr_test:
      - eval_time: 18m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - { labels: '{alertname="KeelhaulMirrorBehind", instance="down"}', value: 1 }
          - { labels: '{alertname="KeelhaulMirrorBehind", instance="behind"}', value: 1 }
          - { labels: '{alertname="KeelhaulMirrorHoldsLoss", instance="wiped"}', value: 1 }
          - { labels: '{alertname="KeelhaulMirrorBroken", instance="rotten"}', value: 1 }
          - { labels: '{alertname="KeelhaulMirrorBroken", instance="returned"}', value: 1 }
