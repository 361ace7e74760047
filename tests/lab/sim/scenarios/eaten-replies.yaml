name: eaten-replies
seed: 2007451950
duration: 13
fabric:
  pods: 2
  tors_per_pod: 3
  leaves_per_pod: 2
  spines_per_plane: 3
  borders: 3
  hosts_per_tor: [8, 48]
  nics_per_host: 1
  spine_chips: 4
  erspan: 3
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
classes: [default, storage]
topology_mistakes: []
noise:
  loss: [2.0e-07, 2.0e-05]
  mirror_loss: 0.0018
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.0
record: {sample: 7}
events:
  - {at: 0.0, kind: rebalance, switch: '*', every_ms: 1.0}
  - {at: 0.0, per_second: 50000.0, burst: 1250.0, kind: mirror_limit, switch: tor-0-1}
  - {at: 0.0, for: 7.0, rack: tor-1-1, share: 1.0, kind: host_stall, delay_ms: [500.0, 12000.0], drop: 0.2}
  - {at: 1.0, for: 12.0, kind: blackhole, switch: tor-1-1, rate: 0.05, direction: up, stage: ingress, eats_mirror: true, expect: not_healthy}
