# Prometheus rules for hopsight's own health; docs/runbook.md says what to do about each.
# Switch faults do not come this way: hopsight sends those to Alertmanager itself.
groups:
  - name: hopsight
    rules:
      - alert: HopsightDown
        expr: absent(up{job="hopsight"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No api node answers, so nobody is being told of switch faults."
      - alert: HopsightApiDown
        expr: up{job="hopsight"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The api node at {{ $labels.instance }} does not answer."
      - alert: HopsightBlind
        expr: min(hopsight_blind) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "hopsight has no quorum, no fresh analysis, no prober, or no replies or copies, so no switch is watched."
      - alert: HopsightBlind
        expr: min(hopsight_unwatched_cells) > 0 and min(hopsight_blind) == 0
        for: 30s
        labels: {severity: critical, extent: some_cells}
        annotations:
          summary: "{{ $value }} cells have no fresh analysis, so their switches are not watched. `hopsight status` names them."
      - alert: HopsightApiCutOff
        expr: hopsight_ledger_up == 0 and on () max(hopsight_ledger_up) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The api node at {{ $labels.instance }} cannot reach the ledger, though another can."
      - alert: HopsightApiStale
        expr: hopsight_stale == 1 and hopsight_ledger_up == 1 and on () min(hopsight_stale) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The api node at {{ $labels.instance }} can use no analysis, though it has the ledger and another can."
      - alert: HopsightLocalizerErrors
        expr: max by (node) (hopsight_localizer_inference_errors_total) > 0
        labels: {severity: warning}
        annotations:
          summary: "The localizer on {{ $labels.node }} has dropped its evidence after an error."
      - alert: HopsightNodeDown
        expr: max by (role, node) (hopsight_node_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} on {{ $labels.node }} is not reporting."
      - alert: HopsightNodeRestarting
        expr: max by (role, node) (changes(hopsight_node_start_time_seconds[15m])) >= 3
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} on {{ $labels.node }} keeps restarting."
      - alert: HopsightCertificateExpiring
        expr: (hopsight_certificate_expiry_time_seconds - time()) / 86400 < 21
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.file }} at {{ $labels.instance }} expires in {{ $value | printf \"%.0f\" }} days. Renew every machine's."
      - alert: HopsightStoreDown
        expr: max by (node) (hopsight_store_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not serving; the ledger needs a majority of its stores."
      # Four times the default `archive.min_free_mb`.
      - alert: HopsightStoreDiskLow
        expr: min by (node) (hopsight_store_free_bytes) < 2^30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has only {{ $value | humanize1024 }}B of disk free, and leaves the quorum when that is full."
      - alert: HopsightStoreDiskSlow
        expr: max by (node) (hopsight_store_fsync_seconds) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An fsync takes {{ $value | humanizeDuration }} on {{ $labels.node }}. If most stores are slow, pages come later."
      - alert: HopsightProbingStopped
        expr: max(hopsight_probing_stopped) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The ledger is out of room, so no probes are being sent."
      # At 12,000 switches that is about ten minutes after the archive has gone, and hours before probing stops.
      - alert: HopsightArchiveBacklog
        expr: max(hopsight_ledger_fullness_ratio) > 0.15 and max(hopsight_archive_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No api node can archive, and the ledger is {{ $value | humanizePercentage }} full. Probing slows down, and then stops."
      - alert: HopsightLedgerFilling
        expr: max(hopsight_ledger_fullness_ratio) > 0.5
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The ledger is {{ $value | humanizePercentage }} full, and probing stops when it is full."
      - alert: HopsightArchiveFailing
        expr: hopsight_archive_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The api node at {{ $labels.instance }} cannot archive outcomes."
      - alert: HopsightArchiveHasHoles
        expr: max(hopsight_archive_holes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files of the archive are missing or damaged."
      # These three take the highest count, since to a stale api node every switch is `blind`, and none is anything else.
      - alert: HopsightSwitchesUnobserved
        expr: max(sum by (instance) (hopsight_switches{reason=~"mirror_silent|not_probed"})) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} switches that should be watched are not."
      - alert: HopsightCoverageThin
        expr: |
          max(
            sum by (instance) (hopsight_switches{coverage="partial"}) / sum by (instance) (hopsight_switches)
          ) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of switches are only partly watched."
      - alert: HopsightLossNotLocated
        expr: max(hopsight_switches{reason="loss_not_located"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Probes are vanishing, and the evidence names no switch."
      - alert: HopsightCaptureDropping
        expr: max by (node) (rate(hopsight_analyzer_copies_overflowed_total[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot keep up with its mirror copies."
      - alert: HopsightProberBehind
        expr: |
          max by (node) (
            rate(hopsight_prober_replies_overflowed_total[1m])
            + rate(hopsight_prober_sends_failed_total[1m])
            + rate(hopsight_prober_rounds_cut_short_total[1m])
          ) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot keep up with its probes or their replies."
      - alert: HopsightOutcomesUnknown
        expr: max by (node) (rate(hopsight_analyzer_batches_orphaned_total[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps sealing batches that no prober reported on."
      - alert: HopsightReceiverFailing
        expr: max by (kind, receiver) (hopsight_receiver_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No api node can get alerts to {{ $labels.kind }} {{ $labels.receiver }}."
      - alert: HopsightWebhookBehind
        expr: min by (receiver) (hopsight_webhook_backlog_events) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Webhook {{ $labels.receiver }} is {{ $value }} events behind."
      - alert: HopsightWebhookRejecting
        expr: min by (receiver) (hopsight_webhook_rejected_events) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Webhook {{ $labels.receiver }} has rejected {{ $value }} events."
