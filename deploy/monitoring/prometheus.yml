# Every api node serves the metrics of every role. Scrape them all: the rules count each fact once.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [rules.yml]

scrape_configs:
  - job_name: hopsight
    # Anywhere but on loopback, also:
    #   scheme: https
    #   tls_config: {ca_file: /etc/prometheus/hopsight-ca.pem}
    #   authorization: {credentials_file: /etc/prometheus/hopsight-viewer.token}
    static_configs:
      - targets: [api-0.example:8080, api-1.example:8080]
