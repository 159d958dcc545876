# Prometheus alert rules. They expect one scrape job for each group, with a name that
# starts with "keelhaul", and every replica's HTTP port as a target, at least once a minute.
# A group's gateways need a job of their own, with a name that starts with "gateway".
# So do mirrors, with one that starts with "mirror".
# Keelhaul mends most damage itself, so only `page` needs anybody now.
groups:
  - name: keelhaul
    rules:
      - record: job:keelhaul_serving:sum
        expr: sum by (job) (keelhaul_serving) or 0 * count by (job) (up{job=~"keelhaul.*"})

      # A replica that is not serving may be cut off in another epoch, or replaying an earlier one.
      - record: job:keelhaul_epoch:served
        expr: max by (job) (keelhaul_epoch and keelhaul_serving == 1)
      - record: job:keelhaul_last_reset_epoch:served
        expr: max by (job) (keelhaul_last_reset_epoch and keelhaul_serving == 1)

      # The latest epoch that was audited, or 0 once auditing has been turned off in that epoch.
      - record: job:keelhaul_epoch:audited
        expr: >-
          max by (job) (keelhaul_epoch and keelhaul_serving == 1 and keelhaul_audited == 1)
          or 0 * (job:keelhaul_epoch:served == last_over_time(job:keelhaul_epoch:audited[7d]))
          or max by (job) (last_over_time(job:keelhaul_epoch:audited[7d]))

      # No replica can tell a majority of old disks from a harmless blackout, but Prometheus remembers what was confirmed.
      # The first rule must come before the second, so that it sees the index of the last evaluation. A replica that does not serve may show an old one.
      - record: job_epoch:keelhaul_lost_after_index:max
        expr: >-
          max by (job, epoch) (keelhaul_roll_call_kept_index) < on (job) group_left () last_over_time(job:keelhaul_confirmed_index:max[7d])
          and max by (job, epoch) (keelhaul_roll_call_opened_index) > on (job) group_left () last_over_time(job:keelhaul_confirmed_index:max[7d])
      - record: job:keelhaul_confirmed_index:max
        expr: max by (job) (keelhaul_confirmed_index and keelhaul_serving == 1)

      # increase() sees a restart only if the counter falls, so it misses what each process counts before its first scrape.
      # These counters are multiplied by 0 for a process's first two minutes, so that every restart is a fall.
      - record: instance:keelhaul_settled:bool
        expr: keelhaul_uptime_seconds > bool 120
      - record: instance:keelhaul_leader_changes:settled
        expr: keelhaul_leader_changes_total * instance:keelhaul_settled:bool
      - record: instance:keelhaul_damage:settled
        expr: >-
          sum without (kind) (keelhaul_events_total{kind=~"blank|record-lost|anchor-damaged|anchor-lost|mended|state-damaged|outvoted|restarted"})
          * instance:keelhaul_settled:bool

      - alert: KeelhaulNoMajority
        expr: job:keelhaul_serving:sum < count by (job) (up{job=~"keelhaul.*"}) / 2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Only {{ $value }} replicas of {{ $labels.job }} are serving."
          description: Run `keelhaul status`, and bring back the machines or links that are missing.

      - alert: KeelhaulInDoubt
        expr: max by (job, replica) (keelhaul_awaited) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} refuses requests while it waits for {{ $labels.replica }}, which may be alone in holding a confirmed write."
          description: >-
            Bring it back with its disks, which loses nothing. If all that are awaited are dead, run `keelhaul go-on --dead
            {{ range $i, $seat := printf "max by (replica) (keelhaul_awaited{job=%q}) > 0" $labels.job | query | sortByLabel "replica" }}{{ if $i }},{{ end }}{{ $seat | label "replica" }}{{ end }}
            --dir DIR`.

      # Not resets_total: the faults that cause a reset also restart the processes that count it.
      # A roll call's epoch follows every blackout, and pages only if it is below the one before.
      - alert: KeelhaulNewEpoch
        # Of each two lines, the first bridges an outage, and the second needs no long history.
        # The last two are for an epoch that came from clocks which are behind.
        expr: >-
          job:keelhaul_last_reset_epoch:served != last_over_time(job:keelhaul_last_reset_epoch:served[7d] offset 30m)
          or changes(job:keelhaul_last_reset_epoch:served[30m]) > 0
          or job:keelhaul_epoch:served < last_over_time(job:keelhaul_epoch:served[7d] offset 30m)
          or job:keelhaul_epoch:served < max_over_time(job:keelhaul_epoch:served[30m])
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} has been reset, and may have lost confirmed writes."
          description: "`keelhaul epochs` says what may be lost. After a power cut, a log with `reset-precaution` means that probably nothing was."

      - alert: KeelhaulAuditingStopped
        expr: (job:keelhaul_epoch:audited > 0) != job:keelhaul_epoch:served
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.job }} has lost its audit trails with its data, and records no writes."
          description: "Restore a backup, or run `keelhaul audit enable` for each prefix."

      # Clients come back within seconds of a blackout, often before a replica's first scrape.
      - alert: KeelhaulLostWrite
        expr: >-
          sum by (job) (keelhaul_lost_revisions_total > 0 and keelhaul_uptime_seconds < 30 * 60
            or increase(keelhaul_lost_revisions_total[30m]) > 0)
        labels: { severity: page }
        annotations:
          summary: "A client of {{ $labels.job }} has seen a write that the group lost in a blackout."
          description: >-
            A majority of disks went back in time, or lie about syncing. Write again what was written after the index that `keelhaul epochs` names.
            The log's `lost-revision` has the client's revision. A client that makes up revisions can cause this too.

      - alert: KeelhaulRolledBack
        expr: max_over_time(job_epoch:keelhaul_lost_after_index:max[30m])
        labels: { severity: page }
        annotations:
          summary: '{{ $labels.job }} has lost confirmed writes after index {{ $value | printf "%.0f" }}.'
          description: >-
            A majority of disks went back in time, or the writes' holders were replaced or declared dead. Write again what followed that index.

      - alert: KeelhaulHistorySetAside
        expr: keelhaul_superseded_histories > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds writes that a new epoch may lack."
          description: Save them with `keelhaul export` on every such replica, and then delete the files in `superseded` of its data directory.

      - alert: KeelhaulReplicaNotServing
        expr: up{job=~"keelhaul.*"} unless on (job, instance) keelhaul_serving == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down, cut off or not yet repaired."

      - alert: KeelhaulLinkDown
        expr: keelhaul_absent_replicas > on (job) group_left () min by (job) (keelhaul_absent_replicas)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not hear replicas that others do."

      - alert: KeelhaulLeaderChurn
        expr: max by (job) (increase(instance:keelhaul_leader_changes:settled[15m])) > 10
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} keeps changing its leader. Look for a slow link or disk."

      - alert: KeelhaulRepeatedDamage
        expr: increase(instance:keelhaul_damage:settled[1d]) > 5
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps finding damage. Its memory or disk may be failing."

      - alert: KeelhaulDamagedFiles
        expr: keelhaul_damaged_files > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has a damaged or wrong configuration or key file."
          description: "/status lists `damaged_files`, and the log says why. Correct them, or copy them again."

      - alert: KeelhaulRestarting
        # The second line is for a process that is the same age at every scrape.
        expr: >-
          resets(keelhaul_uptime_seconds[1h]) > 3
          or max_over_time(instance:keelhaul_settled:bool[15m]) == 0 and instance:keelhaul_settled:bool offset 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log says why."

      - alert: KeelhaulDiskTrouble
        expr: rate(keelhaul_disk_troubles_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has a full or failing disk."

      # The next checkpoint and its log need room.
      - alert: KeelhaulDiskNearlyFull
        expr: keelhaul_disk_free_bytes < keelhaul_state_bytes / 2 + 256 * 2^20
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanize1024 }}B of disk left."

      - alert: KeelhaulClockSkew
        expr: abs(keelhaul_clock_skew_seconds) > 60
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from its group's median."
          description: Set it or the others, whichever is wrong. A new epoch takes its number from that median.

      - alert: KeelhaulCertificatesExpiring
        expr: sum by (job) (keelhaul_expiring_certificates) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} connections to {{ $labels.job }} use certificates that are near their end."
          description: Renew those that "keelhaul cert list --connected --expiring 720h" names, and have them connect again.

      - alert: KeelhaulExpiredCertificateRefused
        expr: sum by (job) (increase(keelhaul_refused_certificates_total{reason="expired"}[10m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} keeps refusing a certificate for its dates."
          description: The replicas' logs name it under refused-certificate. Renew it, or set the clocks.

      - alert: KeelhaulRequestsFailing
        expr: >-
          sum by (job) (rate(keelhaul_requests_total{outcome!="answered"}[5m]))
          / sum by (job) (rate(keelhaul_requests_total[5m])) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} refuses or fails {{ $value | humanizePercentage }} of requests."
          description: >-
            {{ with printf "topk(1, sum by (reason) (rate(keelhaul_refusals_total{job=%q}[5m])) > 0)" $labels.job | query }}The
            commonest refusal is {{ . | first | label "reason" }}. See REFUSALS.md.{{ else }}None was refused.{{ end }}

      - alert: KeelhaulNearQuota
        expr: max by (job) (keelhaul_data_bytes) > 0.8 * min by (job) (keelhaul_quota_bytes)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} holds {{ $value | humanize1024 }}B. Delete keys, or raise `quota`."

      # Only the replica that was told of a backup knows of it, and only until it restarts. So Prometheus keeps the time.
      - record: job:keelhaul_backup:timestamp
        expr: time() - min by (job) (keelhaul_backup_age_seconds < +Inf)
      - record: job:keelhaul_backup_age:seconds
        expr: time() - max_over_time(job:keelhaul_backup:timestamp[90d])

      # The second line is for a group that has had no backup since it was first scraped.
      - alert: KeelhaulBackupOld
        expr: >-
          job:keelhaul_backup_age:seconds > 2 * 86400
          or (job:keelhaul_serving:sum and job:keelhaul_serving:sum offset 2d unless job:keelhaul_backup_age:seconds)
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} has had no backup for two days."

      # Its clients may have no other way in.
      - alert: KeelhaulGatewayNotServing
        expr: up{job=~"gateway.*"} unless on (job, instance) keelhaul_gateway_ready == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The gateway {{ $labels.instance }} is down, or reaches no replica that can serve. Its /readyz says why."

      - alert: KeelhaulNoGateway
        expr: count by (job) (up{job=~"gateway.*"}) unless on (job) keelhaul_gateway_ready == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No gateway of {{ $labels.job }} is serving."

      - alert: KeelhaulGatewayUnsteady
        expr: resets(keelhaul_gateway_uptime_seconds[1h]) > 3 or increase(keelhaul_gateway_moves_total[15m]) > 20
        labels: { severity: ticket }
        annotations:
          summary: "The gateway {{ $labels.instance }} keeps restarting, or changing its replica. Its log says why."

      - alert: KeelhaulGatewayDamagedKeys
        expr: keelhaul_gateway_damaged_keys > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The gateway {{ $labels.instance }} has damaged keys. Copy them again."

      - alert: KeelhaulMirrorBehind
        expr: up{job=~"mirror.*"} unless on (job, instance) keelhaul_mirror_lag_seconds < 30
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The mirror {{ $labels.instance }} is down, or has no recent cut. Its log says why."

      - alert: KeelhaulMirrorHoldsLoss
        expr: keelhaul_mirror_losses > 0
        labels: { severity: ticket }
        annotations:
          summary: "The group may have lost data, which the mirror {{ $labels.instance }} still has. Restore it, or remove that folder."

      - alert: KeelhaulMirrorBroken
        # increase() misses what a process counts before it is first scraped.
        expr: >-
          increase(keelhaul_mirror_damages_total[1h]) > 0 or increase(keelhaul_mirror_gaps_total[1h]) > 0
          or (keelhaul_mirror_damages_total + keelhaul_mirror_gaps_total > 0 and keelhaul_mirror_uptime_seconds < 3600)
        labels: { severity: ticket }
        annotations:
          summary: "The mirror {{ $labels.instance }} has a gap or a damaged file. `keelhaul mirror check` lists the times that it has."
