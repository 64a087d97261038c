# Input of `promtool test rules`. Each alert is silent at the first time and fires at the second.
rule_files: [../../packaging/prometheus/alerts.yml]
tests:
  - name: CopiesCritical
    interval: 1m
    input_series:
      - {series: 'evac_min_copies{job="evacstore",instance="a"}', values: 3 2 2 2 1x5}
      - {series: 'evac_min_copies{job="evacstore",instance="b"}', values: 3 2 2 2 1x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: EvacstoreCopiesCritical}
      - eval_time: 5m
        alertname: EvacstoreCopiesCritical
        exp_alerts:
          - exp_labels: {job: evacstore, severity: critical}
            exp_annotations:
              summary: "Available copies of some block: 1. Bring the offline servers back."

  - name: CopiesDegraded
    interval: 1m
    input_series:
      - {series: 'evac_min_copies{job="evacstore",instance="a"}', values: 3x39 2x40}
      - {series: 'evac_min_copies{job="evacstore-2",instance="b"}', values: 2x80}
      - {series: 'evac_health_check{job="evacstore-2",code="maintenance"}', values: 1x80}
    alert_rule_test:
      - {eval_time: 69m, alertname: EvacstoreCopiesDegraded}
      - eval_time: 71m
        alertname: EvacstoreCopiesDegraded
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning}
            exp_annotations:
              summary: "Some blocks have had two copies for 30 minutes. See `evac status`."

  - name: MovesBlocked
    interval: 1m
    input_series:
      - {series: 'evac_extents_blocked{job="evacstore",instance="a"}', values: 0x9 7x10}
    alert_rule_test:
      - {eval_time: 14m, alertname: EvacstoreMovesBlocked}
      - eval_time: 16m
        alertname: EvacstoreMovesBlocked
        exp_alerts:
          - exp_labels: {job: evacstore, severity: critical}
            exp_annotations:
              summary: "7 extents cannot move. `evac status` gives the reason."

  - name: ExtentsAtRisk
    interval: 1m
    input_series:
      - {series: 'evac_extents_at_risk{job="evacstore",instance="a"}', values: 0x39 4x40}
    alert_rule_test:
      - {eval_time: 69m, alertname: EvacstoreExtentsAtRisk}
      - eval_time: 71m
        alertname: EvacstoreExtentsAtRisk
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning}
            exp_annotations:
              summary: "4 extents have two or more copies on flagged or failed disks."

  - name: DrainStalled
    interval: 1m
    input_series:
      - {series: 'evac_drain_remaining_extents{job="evacstore",instance="a"}', values: 9x120}
      - {series: 'evac_cutovers_total{job="evacstore",instance="a"}', values: 0+1x39 40x80}
      - {series: 'evac_evacuation_paused{job="evacstore",instance="a"}', values: 0x120}
    alert_rule_test:
      - {eval_time: 60m, alertname: EvacstoreDrainStalled}
      - eval_time: 80m
        alertname: EvacstoreDrainStalled
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning}
            exp_annotations:
              summary: "9 copies remain on flagged or failed disks, and no move completes."

  - name: EvacuationPaused
    interval: 1m
    input_series:
      - {series: 'evac_drain_remaining_extents{job="evacstore",instance="a"}', values: 0x69 9x80}
      - {series: 'evac_evacuation_paused{job="evacstore",instance="a"}', values: 1x150}
    alert_rule_test:
      - {eval_time: 120m, alertname: EvacstoreEvacuationPaused}
      - eval_time: 140m
        alertname: EvacstoreEvacuationPaused
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning}
            exp_annotations:
              summary: "Flagged disks hold data while evacuation is paused. Run `evac evacuation resume`."

  - name: CapacityLow
    interval: 1m
    input_series:
      - {series: 'evac_used_bytes{job="evacstore",instance="a"}', values: 90x60}
      - {series: 'evac_capacity_bytes{job="evacstore",instance="a"}', values: 120x19 100x40}
    alert_rule_test:
      - {eval_time: 30m, alertname: EvacstoreCapacityLow}
      - eval_time: 40m
        alertname: EvacstoreCapacityLow
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning}
            exp_annotations:
              summary: "The data needs 90% of the healthy disks. Add disks."

  - name: ClientLatencyHigh
    interval: 1m
    input_series:
      - {series: 'evac_client_p99_seconds{job="evacstore",instance="a",operation="read"}', values: 0.1x20}
      - {series: 'evac_client_p99_seconds{job="evacstore",instance="a",operation="write"}', values: 2x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: EvacstoreClientLatencyHigh}
      - eval_time: 11m
        alertname: EvacstoreClientLatencyHigh
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning, operation: write}
            exp_annotations:
              summary: "Client write p99 is 2s."

  - name: ServerOffline
    interval: 1m
    input_series:
      - {series: 'evac_disk_info{job="evacstore",instance="a",server="s",disk="disk-1",state="offline"}', values: 1x9}
      - {series: 'evac_disk_info{job="evacstore",instance="b",server="s",disk="disk-1",state="offline"}', values: 1x9}
      - {series: 'evac_disk_info{job="evacstore",instance="a",server="s",disk="disk-2",state="offline"}', values: 1x9}
      - {series: 'evac_disk_info{job="evacstore",instance="a",server="t",disk="disk-3",state="active"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreServerOffline}
      - eval_time: 6m
        alertname: EvacstoreServerOffline
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning, server: s}
            exp_annotations:
              summary: "2 disks of s are offline."

  - name: DiskNeedsReplacement
    interval: 1m
    input_series:
      - {series: 'evac_disk_info{job="evacstore",instance="a",server="s",disk="disk-1",state="drained"}', values: 1x9}
      - {series: 'evac_disk_info{job="evacstore",instance="a",server="s",disk="disk-2",state="draining"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreDiskNeedsReplacement}
      - eval_time: 6m
        alertname: EvacstoreDiskNeedsReplacement
        exp_alerts:
          - exp_labels: {job: evacstore, severity: info, server: s, disk: disk-1, state: drained}
            exp_annotations:
              summary: "disk-1 of s is drained. Replace it."

  - name: FlashNeedsAttention
    interval: 1m
    input_series:
      - {series: 'evac_health_check{job="evacstore",code="flash_worn",severity="info"}', values: 1x9}
      - {series: 'evac_health_check{job="evacstore",code="failed_disks",severity="info"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreFlashNeedsAttention}
      - eval_time: 6m
        alertname: EvacstoreFlashNeedsAttention
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning, code: flash_worn}
            exp_annotations:
              summary: "Check flash_worn fails. `evac status` names the flash device."

  - name: NoLeader
    interval: 1m
    input_series:
      - {series: 'evac_controller_leader{job="evacstore",instance="a"}', values: 1x4 0x5}
      - {series: 'evac_controller_leader{job="evacstore",instance="b"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreNoLeader}
      - eval_time: 7m
        alertname: EvacstoreNoLeader
        exp_alerts:
          - exp_labels: {job: evacstore, severity: critical}
            exp_annotations:
              summary: "No controller leads, so nothing is repaired or drained. Check etcd."

  - name: ControllerDown
    interval: 1m
    input_series:
      - {series: 'up{job="evacstore",instance="a"}', values: 0x9}
      - {series: 'up{job="evacstore",instance="b"}', values: 1x9}
      - {series: 'evac_controller_ready{job="evacstore",instance="b",controller="b"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreControllerDown}
      - eval_time: 6m
        alertname: EvacstoreControllerDown
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning, instance: a}
            exp_annotations:
              summary: "The controller at a is down or cannot report the status."

  - name: ControllerNotReady
    interval: 1m
    input_series:
      - {series: 'up{job="evacstore",instance="a"}', values: 1x9}
      - {series: 'evac_controller_ready{job="evacstore",instance="a",controller="a"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreControllerDown}
      - eval_time: 6m
        alertname: EvacstoreControllerDown
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning, instance: a}
            exp_annotations:
              summary: "The controller at a is down or cannot report the status."

  - name: AllControllersDown
    interval: 1m
    input_series:
      - {series: 'up{job="evacstore",instance="a"}', values: 0x10}
      - {series: 'up{job="evacstore",instance="b"}', values: 1x4 0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreAllControllersDown}
      - eval_time: 7m
        alertname: EvacstoreAllControllersDown
        exp_alerts:
          - exp_labels: {job: evacstore, severity: critical}
            exp_annotations:
              summary: "No controller answers, so the other alerts cannot fire."

  - name: CertificatesExpiring
    interval: 1m
    input_series:
      - {series: 'evac_certificate_remaining_seconds{job="evacstore"}', values: 5184090-60x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: EvacstoreCertificatesExpiring}
      - eval_time: 2m
        alertname: EvacstoreCertificatesExpiring
        exp_alerts:
          - exp_labels: {job: evacstore, severity: warning}
            exp_annotations:
              summary: "A controller's certificate expires within 60 days. Renew all of that age."

  - name: CheckCritical
    interval: 1m
    input_series:
      - series: 'evac_health_check{job="evacstore",code="missing_copies",severity="critical"}'
        values: 1x15
      - series: 'evac_health_check{job="evacstore",code="example",severity="critical"}'
        values: _x5 1x10
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreCheckCritical}
      - eval_time: 6m
        alertname: EvacstoreCheckCritical
        exp_alerts:
          - exp_labels: {job: evacstore, code: example, severity: critical}
            exp_annotations:
              summary: "Check example fails. `evac status` gives the cause and the action."

  - name: CheckDegraded
    interval: 1m
    input_series:
      - series: 'evac_health_check{job="evacstore",code="missing_copies",severity="degraded"}'
        values: 1x15
      - series: 'evac_health_check{job="evacstore",code="example",severity="degraded"}'
        values: _x5 1x10
    alert_rule_test:
      - {eval_time: 4m, alertname: EvacstoreCheckDegraded}
      - eval_time: 11m
        alertname: EvacstoreCheckDegraded
        exp_alerts:
          - exp_labels: {job: evacstore, code: example, severity: warning}
            exp_annotations:
              summary: "Check example fails. `evac status` gives the cause and the action."
