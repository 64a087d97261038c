# Alert rules; see docs/operations/monitoring.md. Each cluster has its own job, named "evacstore...".
# Every controller reports the whole cluster, so the rules aggregate over the instances.
groups:
  - name: evacstore
    rules:
      - alert: EvacstoreCopiesCritical
        expr: min by (job) (evac_min_copies) < 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Available copies of some block: {{ $value }}. Bring the offline servers back."

      - alert: EvacstoreCopiesDegraded
        expr: min by (job) (evac_min_copies) == 2 unless on (job) evac_health_check{code="maintenance"}
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some blocks have had two copies for 30 minutes. See `evac status`."

      - alert: EvacstoreMovesBlocked
        expr: max by (job) (evac_extents_blocked) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} extents cannot move. `evac status` gives the reason."

      - alert: EvacstoreCheckCritical
        expr: >
          max by (job, code)
          (evac_health_check{severity="critical", code!~"missing_copies|no_leader"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Check {{ $labels.code }} fails. `evac status` gives the cause and the action."

      - alert: EvacstoreCheckDegraded
        expr: >
          max by (job, code)
          (evac_health_check{severity="degraded", code!~"missing_copies|extents_blocked"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Check {{ $labels.code }} fails. `evac status` gives the cause and the action."

      - alert: EvacstoreExtentsAtRisk
        expr: max by (job) (evac_extents_at_risk) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} extents have two or more copies on flagged or failed disks."

      - alert: EvacstoreDrainStalled
        expr: >-
          max by (job) (evac_drain_remaining_extents) > 0
          and max by (job) (changes(evac_cutovers_total[15m])) == 0
          unless max by (job) (evac_evacuation_paused) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} copies remain on flagged or failed disks, and no move completes."

      - alert: EvacstoreEvacuationPaused
        expr: >-
          max by (job) (evac_drain_remaining_extents) > 0
          and max by (job) (evac_evacuation_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Flagged disks hold data while evacuation is paused. Run `evac evacuation resume`."

      - alert: EvacstoreCapacityLow
        expr: max by (job) (evac_used_bytes / evac_capacity_bytes) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The data needs {{ $value | humanizePercentage }} of the healthy disks. Add disks."

      - alert: EvacstoreClientLatencyHigh
        expr: max by (job, operation) (evac_client_p99_seconds) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Client {{ $labels.operation }} p99 is {{ $value | humanizeDuration }}."

      - alert: EvacstoreServerOffline
        expr: count by (job, server) (max by (job, server, disk) (evac_disk_info{state="offline"}))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks of {{ $labels.server }} are offline."

      - alert: EvacstoreDiskNeedsReplacement
        expr: max by (job, server, disk, state) (evac_disk_info{state=~"drained|failed"})
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.disk }} of {{ $labels.server }} is {{ $labels.state }}. Replace it."

      - alert: EvacstoreFlashNeedsAttention
        expr: max by (job, code) (evac_health_check{code=~"flash_.*"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Check {{ $labels.code }} fails. `evac status` names the flash device."

      - alert: EvacstoreCertificatesExpiring
        expr: min by (job) (evac_certificate_remaining_seconds) < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A controller's certificate expires within 60 days. Renew all of that age."

      - alert: EvacstoreNoLeader
        expr: max by (job) (evac_controller_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so nothing is repaired or drained. Check etcd."

      - alert: EvacstoreControllerDown
        expr: min by (job, instance) (evac_controller_ready or up{job=~"evacstore.*"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The controller at {{ $labels.instance }} is down or cannot report the status."

      - alert: EvacstoreAllControllersDown
        expr: max by (job) (up{job=~"evacstore.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller answers, so the other alerts cannot fire."
