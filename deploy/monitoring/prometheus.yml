# Every api node serves the metrics of every role. Scrape them all: the rules count each fact once.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [rules.yml]

alerting:
  alertmanagers: # every peer, as in hopsight's `notify`; without this the rules tell nobody
    - scheme: https
      static_configs:
        - targets: [am-0.example:9093, am-1.example:9093]

scrape_configs:
  - job_name: hopsight
    scheme: https
    tls_config: {ca_file: hopsight-authority.pem}
    authorization: {credentials_file: hopsight.token} # a viewer's, from `hopsight keys grant`
    static_configs:
      - targets: [api-0.example:8080, api-1.example:8080]
  # Round trips: two series for each rack and class. Leave this job out if those of each pod are enough.
  - job_name: hopsight-racks
    metrics_path: /metrics/racks
    scrape_interval: 30s
    scheme: https
    tls_config: {ca_file: hopsight-authority.pem}
    authorization: {credentials_file: hopsight.token}
    static_configs:
      - targets: [api-0.example:8080, api-1.example:8080]
