# For `promtool test rules`.
rule_files: [../../deploy/monitoring/rules.yml]
evaluation_interval: 10s
tests:
  - name: one blind api node is not a blind system, and two are
    interval: 1m
    input_series:
      - {series: 'hopsight_blind{instance="a"}', values: 1 1 1 1 1 1}
      - {series: 'hopsight_blind{instance="b"}', values: 0 0 0 1 1 1}
    alert_rule_test:
      - {eval_time: 2m, alertname: HopsightBlind, exp_alerts: []}
      - eval_time: 4m
        alertname: HopsightBlind
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "hopsight has no quorum, no fresh analysis, no prober, or no replies or copies, so no switch is watched."}

  - name: cells that no api node sees are paged for
    interval: 1m
    input_series:
      - {series: 'hopsight_blind{instance="a"}', values: 0 0 0 0 0}
      - {series: 'hopsight_unwatched_cells{instance="a"}', values: 0 0 0 2 2}
    alert_rule_test:
      - {eval_time: 2m, alertname: HopsightBlind, exp_alerts: []}
      - eval_time: 4m
        alertname: HopsightBlind
        exp_alerts:
          - exp_labels: {severity: critical, extent: some_cells}
            exp_annotations: {summary: "2 cells have no fresh analysis, so their switches are not watched. `hopsight status` names them."}

  - name: a dead prober that two api nodes report is one alert
    interval: 1m
    input_series:
      - {series: 'hopsight_node_up{instance="a", role="prober", node="prober-1"}', values: 1 0 0 0}
      - {series: 'hopsight_node_up{instance="b", role="prober", node="prober-1"}', values: 1 0 0 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: HopsightNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, role: prober, node: prober-1}
            exp_annotations: {summary: The prober on prober-1 is not reporting.}

  - name: a certificate has 20 days left, and its authority years
    interval: 1m
    input_series:
      - {series: 'hopsight_certificate_expiry_time_seconds{instance="a", file="machine.pem"}', values: 1728000 1728000}
      - {series: 'hopsight_certificate_expiry_time_seconds{instance="a", file="authority.pem"}', values: 1e8 1e8}
    alert_rule_test:
      - eval_time: 1m
        alertname: HopsightCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, file: machine.pem}
            exp_annotations: {summary: machine.pem at a expires in 20 days. Renew every machine's.}

  - name: a hole that two api nodes report is one alert
    interval: 1m
    input_series:
      - {series: 'hopsight_archive_holes{instance="a"}', values: 0 2 2 2}
      - {series: 'hopsight_archive_holes{instance="b"}', values: 0 0 2 2}
    alert_rule_test:
      - eval_time: 3m
        alertname: HopsightArchiveHasHoles
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 2 files of the archive are missing or damaged.}

  - name: one api node is stale though it has the ledger, and then both are, which is blindness
    interval: 1m
    input_series:
      - {series: 'hopsight_stale{instance="a"}', values: 0 1 1 1 1}
      - {series: 'hopsight_stale{instance="b"}', values: 0 0 0 0 1}
      - {series: 'hopsight_ledger_up{instance="a"}', values: 1 1 1 1 1}
      - {series: 'hopsight_ledger_up{instance="b"}', values: 1 1 1 1 1}
    alert_rule_test:
      - eval_time: 3m
        alertname: HopsightApiStale
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The api node at a can use no analysis, though it has the ledger and another can."}
      - {eval_time: 4m, alertname: HopsightApiStale, exp_alerts: []}

  - name: a localizer's error is told though its count first appears at 1
    interval: 1m
    input_series:
      - {series: 'hopsight_localizer_inference_errors_total{instance="a", node="analyzer-1"}', values: _ 1 1}
    alert_rule_test:
      - eval_time: 2m
        alertname: HopsightLocalizerErrors
        exp_alerts:
          - exp_labels: {severity: warning, node: analyzer-1}
            exp_annotations: {summary: The localizer on analyzer-1 has dropped its evidence after an error.}

  - name: silence is an alert
    alert_rule_test:
      - eval_time: 1m
        alertname: HopsightDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No api node answers, so nobody is being told of switch faults."}

  - name: a backlog pages while no api node can archive, long before the ledger is full
    interval: 1m
    input_series:
      - {series: 'hopsight_ledger_fullness_ratio{instance="a"}', values: 0.1 0.1 0.3 0.3 0.3 0.3 0.3}
      - {series: 'hopsight_archive_up{instance="a"}', values: 0 0 0 0 0 0 0}
      - {series: 'hopsight_archive_up{instance="b"}', values: 0 0 0 0 0 1 1}
    alert_rule_test:
      - {eval_time: 2m, alertname: HopsightArchiveBacklog, exp_alerts: []}
      - eval_time: 4m
        alertname: HopsightArchiveBacklog
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No api node can archive, and the ledger is 30% full. Probing slows down, and then stops."}
      - {eval_time: 6m, alertname: HopsightArchiveBacklog, exp_alerts: []}
