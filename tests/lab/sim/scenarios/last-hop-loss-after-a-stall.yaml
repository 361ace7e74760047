name: last-hop-loss-after-a-stall
seed: 1218166566
duration: 16
fabric:
  pods: 2
  tors_per_pod: 2
  leaves_per_pod: 2
  spines_per_plane: 2
  borders: 3
  hosts_per_tor: [12, 40]
  nics_per_host: 2
  erspan: 3
  mirror_egress: false
cluster: {probers: 2, analyzers: 1}
noise: {loss: 0.0, mirror_loss: 0.004, mirror_delay_ms: [5.0, 800.0], busy_hosts: 0.01}
events:
  - {at: 0.0, for: 16.0, kind: loss, switch: tor-1-1, rate: 0.018, direction: down, stage: egress, min_bytes: 128, eats_mirror: false, expect: not_healthy}
  - {at: 0.0, for: 8.0, rack: tor-1-1, share: 1.0, kind: host_stall, delay_ms: [500.0, 12000.0], drop: 0.0}
