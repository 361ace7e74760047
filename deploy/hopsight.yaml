# Ten machines with everything switched on. Each has this file as /etc/hopsight/hopsight.yaml; see README.md here.
topology: topology.yaml
state_dir: /var/lib/hopsight
secret_file: keys/secret

security:
  tokens_file: tokens.yaml
  tls: &own {certificate: keys/machine.pem, key: keys/machine.key, authority: keys/authority.pem}
  https: *own # or a certificate and key that your browsers already trust, with no `authority`

probing:
  port: 29011 # closed on every host, and below those that Linux gives to outgoing connections
  classes: # one for each queue that matters; the switches must put `mark` in the same queue as `dscp`
    default: {dscp: 0, mark: 1}

probers:
  prober-0: {mailbox: 192.0.2.11:7400, uplinks: {border-0: eth1, border-1: eth2}}
  prober-1: {mailbox: 192.0.2.12:7400, uplinks: {border-0: eth1, border-1: eth2}}

analyzers:
  analyzer-0: {mailbox: 192.0.2.21:7401, localizer: 192.0.2.21:7402, health: 192.0.2.21:7403, interface: eth1}
  analyzer-1: {mailbox: 192.0.2.22:7401, localizer: 192.0.2.22:7402, health: 192.0.2.22:7403, interface: eth1}
  analyzer-2: {mailbox: 192.0.2.23:7401, localizer: 192.0.2.23:7402, health: 192.0.2.23:7403, interface: eth1}

stores:
  store-0: {client: 192.0.2.31:2379, peer: 192.0.2.31:2380, guard: 192.0.2.31:7404}
  store-1: {client: 192.0.2.32:2379, peer: 192.0.2.32:2380, guard: 192.0.2.32:7404}
  store-2: {client: 192.0.2.33:2379, peer: 192.0.2.33:2380, guard: 192.0.2.33:7404}

apis:
  api-0: {http: {listen: 0.0.0.0:8080, advertise: api-0.example:8080}}
  api-1: {http: {listen: 0.0.0.0:8080, advertise: api-1.example:8080}}

archive:
  # For a store with a private certificate, add &tls_ca_file_path=/etc/hopsight/s3-authority.pem
  url: s3://hopsight/archive?endpoint_override=s3.example:443&region=us-east-1
  retention_days: 7

notify:
  console_url: https://api-0.example:8080
  alertmanagers:
    am-0: {url: "https://am-0.example:9093"}
    am-1: {url: "https://am-1.example:9093"}
