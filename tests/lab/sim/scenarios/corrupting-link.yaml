name: corrupting-link
seed: 419513728
duration: 18
fabric:
  pods: 2
  tors_per_pod: 4
  leaves_per_pod: 4
  spines_per_plane: 3
  borders: 3
  hosts_per_tor: [20, 20]
  nics_per_host: 1
  spine_chips: 2
  erspan: 3
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
classes: [default]
topology_mistakes:
- {kind: hosts_swapped, name: host-1-2-8, other: host-1-3-18}
noise:
  loss: [2.0e-07, 2.0e-05]
  mirror_loss: 0.0
  mirror_delay_ms: [1.0, 5.0]
  mirror_duplicate: 0.0
  clock_skew_ms: 2000.0
  busy_hosts: 0.03
record: {sample: 7}
events:
  - {at: 0.0, host: host-1-2-17, kind: host_off}
  - {at: 0.0, kind: rebalance, switch: tor-0-*, every_ms: 100.0}
  - {at: 0.0, kind: rebalance, switch: leaf-0-*, every_ms: 100.0}
  - {at: 0.0, per_second: 20000.0, burst: 500.0, kind: mirror_limit, switch: '*'}
  - {at: 0.0, kind: congestion, switch: tor-*, direction: down, rate: 4.8e-06}
  - {at: 0.0, kind: congestion, switch: tor-*, direction: down, rate: 3.6e-05}
  - {at: 0.0, per_second: 0.0, kind: decap_limit, switch: tor-1-0}
  - {at: 1.37, for: 12.0, kind: blackhole, switch: spine-0-1, rate: 0.001, direction: up, stage: egress, eats_mirror: false}
  - {at: 1.44, for: 12.0, kind: switch_down, switch: leaf-1-3}
  - {at: 2.16, for: 22.0, kind: switch_down, switch: tor-1-3}
  - {at: 2.28, for: 12.0, kind: loss, switch: leaf-0-2, rate: 0.001, direction: up, stage: ingress, eats_mirror: true}
  - {at: 2.36, for: 12.0, kind: corruption, switch: spine-1-2, rate: 0.0012, direction: any, stage: egress, peer: border-1, eats_mirror: false}
  - {at: 2.37, for: 12.0, kind: loss, switch: tor-0-1, rate: 0.001, direction: down, stage: ingress, min_bytes: 1400, eats_mirror: true}
  - {at: 7.63, for: 28.48, host: host-0-1-2, kind: host_off}
  - {at: 10.86, for: 18.25, kind: link_down, switch: leaf-0-1, peer: tor-0-2}
  - {at: 12.8, for: 21.56, host: host-0-1-10, kind: host_off}
  - {at: 12.81, for: 24.81, kind: prober_loss, prober: prober-0, direction: up, rate: 0.0024}
