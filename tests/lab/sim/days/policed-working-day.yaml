# The first seconds of production:3700021. Every mirror is policed, and so is IP-in-IP at one pod's ToRs.
name: policed-working-day
seed: 1702535951
duration: 25
fabric:
  borders: 4
  erspan: 3
  hosts_per_tor: [12, 40]
  leaves_per_pod: 4
  mirror_egress: true
  nics_per_host: 1
  pods: 2
  spine_chips: 2
  spines_per_plane: 3
  tors_per_pod: 7
cluster: {analyzers: 1, probers: 2}
classes: [default]
topology_mistakes:
- {kind: hosts_swapped, name: host-1-3-19, other: host-0-6-1}
noise:
  busy_hosts: 0.03
  clock_skew_ms: 2000.0
  loss: 2.0e-05
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.01
  mirror_loss: 0.0
record: {sample: 7}
events:
  - {at: 0.0, kind: host_off, host: host-1-6-12}
  - {at: 0.0, kind: host_off, host: host-1-1-6}
  - {at: 0.0, kind: link_down, peer: leaf-1-3, switch: tor-1-4}
  - {at: 0.0, kind: link_down, peer: spine-0-1, switch: border-1}
  - {at: 0.0, kind: rebalance, every_ms: 100.0, switch: '*'}
  - {at: 0.0, kind: decap_limit, burst: 300.0, per_second: 3000.0, switch: tor-0-*}
  - {at: 0.0, kind: mirror_limit, burst: 1250.0, per_second: 50000.0, switch: '*'}
  - {at: 0.0, kind: host_policer, burst: 100.0, per_second: 500.0, rack: tor-*}
  - {at: 0.0, kind: congestion, direction: down, rate: 4.5e-06, switch: tor-*}
  - {at: 0.0, kind: congestion, direction: down, rate: 4.3e-05, switch: tor-*}
  - {at: 0.0, kind: decap_limit, per_second: 0.0, switch: tor-1-0}
  - {at: 1.34, for: 12.0, kind: loss, direction: any, eats_mirror: false, peer: leaf-1-1, rate: 0.0012, stage: egress, switch: spine-1-2}
  - {at: 1.92, for: 5.36, kind: garbage, per_second: 5000.0}
  - {at: 2.05, for: 22.0, kind: loss, direction: down, eats_mirror: true, queue: default, rate: 0.001, stage: egress, switch: spine-0-1}
  - {at: 2.2, for: 12.0, kind: corruption, direction: up, eats_mirror: false, keeps_checksum: false, rate: 0.001, stage: egress, switch: tor-0-6}
  - {at: 2.23, for: 12.0, kind: loss, direction: any, eats_mirror: true, per_bytes: 1500, rate: 0.001, stage: egress, switch: tor-0-5}
  - {at: 2.57, for: 12.0, kind: loss, direction: down, eats_mirror: true, min_bytes: 512, rate: 0.001, stage: egress, switch: spine-2-2}
  - {at: 2.63, for: 12.0, kind: loss, direction: any, eats_mirror: false, peer: host-1-5-10, rate: 0.0112, stage: egress, switch: tor-1-5}
  - {at: 2.77, for: 22.0, kind: loss, direction: down, eats_mirror: false, rate: 0.001, stage: egress, switch: tor-1-0}
  - {at: 2.85, for: 12.0, kind: host_stall, delay_ms: [100.0, 1500.0], drop: 0.0, rack: tor-1-4, share: 1.0}
  - {at: 2.9, for: 22.0, kind: loss, burst_ms: 0.2, direction: across, eats_mirror: true, rate: 0.001, stage: egress, switch: border-1}
  - {at: 5.53, for: 15.6, kind: host_off, host: host-0-6-7}
  - {at: 6.15, for: 16.81, kind: host_off, host: host-1-1-19}
  - {at: 9.85, kind: link_down, peer: border-2, switch: spine-3-2}
  - {at: 12.33, for: 12.0, kind: host_stall, delay_ms: [500.0, 12000.0], drop: 0.05, rack: tor-1-1, share: 1.0}
  - {at: 15.33, kind: congestion, burst_ms: 2.0, direction: down, drop: 0.3, queue: any, rate: 0.014, share: 1.0, switch: tor-0-1}
