name: dead-chip-pages-leaf
seed: 1126541028
duration: 10
fabric:
  pods: 2
  tors_per_pod: 5
  leaves_per_pod: 2
  spines_per_plane: 3
  borders: 4
  hosts_per_tor: [12, 40]
  nics_per_host: 1
  spine_chips: 2
  erspan: 3
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
classes: [default]
topology_mistakes:
- {kind: hosts_swapped, name: host-1-4-19, other: host-1-2-3}
noise:
  loss: [2.0e-07, 2.0e-05]
  mirror_loss: 0.0012
  mirror_delay_ms: [20.0, 1500.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.005
record: {sample: 7}
events:
  - {at: 0.0, host: host-0-1-31, kind: host_off}
  - {at: 0.0, kind: rebalance, switch: tor-1-*, every_ms: 0.0}
  - {at: 0.0, kind: rebalance, switch: leaf-1-*, every_ms: 0.0}
  - {at: 0.0, per_second: 20000.0, burst: 2000.0, kind: decap_limit, switch: tor-1-3}
  - {at: 0.0, per_second: 20000.0, burst: 500.0, kind: mirror_limit, switch: '*'}
  - {at: 0.0, per_second: 500.0, burst: 100.0, rack: tor-1-*, kind: host_policer}
  - {at: 0.0, kind: congestion, switch: tor-*, direction: down, rate: 6.4e-06}
  - {at: 0.0, kind: congestion, switch: tor-0-3, direction: down, rate: 4.5e-05}
  - {at: 0.0, per_second: 0.0, kind: decap_limit, switch: tor-0-2}
  - {at: 0.0, for: 15.0, rack: tor-1-1, share: 1.0, kind: host_stall, delay_ms: [100.0, 1500.0], drop: 0.002}
  - {at: 0.18, for: 12.0, rack: tor-0-4, share: 1.0, kind: host_stall, delay_ms: [200.0, 6000.0], drop: 0.2}
  - {at: 1.02, for: 12.0, kind: loss, switch: tor-1-1, rate: 0.94, direction: down, stage: egress, eats_mirror: true}
  - {at: 2.7, for: 12.0, kind: loss, switch: spine-1-1, rate: 1.0, direction: up, stage: egress, chip: 0, eats_mirror: true}
