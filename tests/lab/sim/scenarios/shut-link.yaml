name: shut-link
seed: 1053372442
duration: 7
fabric:
  pods: 4
  tors_per_pod: 7
  leaves_per_pod: 2
  spines_per_plane: 4
  borders: 3
  hosts_per_tor: [12, 40]
  nics_per_host: 1
  spine_chips: 4
  erspan: 3
  mirror_egress: false
cluster: {probers: 2, analyzers: 1}
classes: [default]
topology_mistakes:
- {kind: hosts_swapped, name: host-0-4-24, other: host-3-1-10}
noise:
  loss: [2.0e-07, 2.0e-05]
  mirror_loss: 0.03
  mirror_delay_ms: [2.0, 100.0]
  mirror_duplicate: 0.0
  clock_skew_ms: 0.0
  busy_hosts: 0.01
record: {sample: 7}
events:
  - {at: 0.0, host: host-3-3-2, kind: host_off}
  - {at: 0.0, host: host-2-0-7, kind: host_off}
  - {at: 0.0, host: host-3-1-7, kind: host_off}
  - {at: 0.0, kind: rebalance, switch: tor-3-*, every_ms: 0.0}
  - {at: 0.0, kind: rebalance, switch: leaf-3-*, every_ms: 0.0}
  - {at: 0.0, per_second: 3000.0, burst: 300.0, kind: decap_limit, switch: tor-*}
  - {at: 0.0, per_second: 50000.0, burst: 1250.0, kind: mirror_limit, switch: '*'}
  - {at: 0.0, per_second: 1000.0, burst: 200.0, rack: tor-*, kind: host_policer}
  - {at: 0.0, kind: congestion, switch: tor-*, direction: down, rate: 7.0e-06}
  - {at: 0.0, kind: congestion, switch: tor-*, direction: down, rate: 2.6e-05}
  - {at: 0.0, per_second: 0.0, kind: decap_limit, switch: tor-1-0}
  - {at: 1.03, for: 12.0, kind: loss, switch: tor-2-6, rate: 0.001, direction: down, stage: egress, eats_mirror: false, expect: not_healthy}
  - {at: 1.09, for: 12.0, kind: loss, switch: tor-2-1, rate: 0.037, direction: up, stage: egress, eats_mirror: false, every: 2.0, active: 0.5}
  - {at: 1.37, for: 12.0, kind: loss, switch: tor-1-1, rate: 0.014, direction: any, stage: ingress, peer: host-1-1-32, eats_mirror: false}
  - {at: 1.4, for: 12.0, kind: loss, switch: spine-1-1, rate: 1.0, direction: down, stage: ingress, eats_mirror: true}
  - {at: 1.46, for: 12.0, rack: tor-0-0, share: 1.0, kind: host_stall, delay_ms: [0.0, 50.0], drop: 0.002}
  - {at: 1.73, for: 12.0, kind: loss, switch: border-2, rate: 0.001, direction: down, stage: ingress, per_bytes: 1500, eats_mirror: false}
  - {at: 1.85, for: 12.0, kind: blackhole, switch: tor-0-6, rate: 1.0, direction: up, stage: ingress, eats_mirror: true, expect: not_healthy}
  - {at: 2.02, for: 12.0, kind: corruption, switch: tor-3-5, rate: 0.0008, direction: any, stage: ingress, peer: leaf-3-0, eats_mirror: false}
  - {at: 2.39, for: 12.0, kind: loss, switch: spine-0-1, rate: 0.003, direction: up, stage: egress, chip: 0, eats_mirror: true}
  - {at: 4.5, for: 27.4, kind: link_down, switch: border-2, peer: spine-0-0}
