name: innocent-9100013
seed: 2018270185
duration: 9.0
fabric:
  pods: 3
  tors_per_pod: 6
  leaves_per_pod: 2
  spines_per_plane: 3
  borders: 3
  hosts_per_tor: [12, 40]
  nics_per_host: 2
  spine_chips: 2
  erspan: 2
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
classes: [default, storage]
topology_mistakes:
- {kind: hosts_swapped, name: host-2-2-1, other: host-2-1-8}
noise:
  loss: 2.0e-05
  mirror_loss: 0.0012
  mirror_delay_ms: [1.0, 5.0]
  mirror_duplicate: 0.0
  clock_skew_ms: 2000.0
  busy_hosts: 0.005
record: {sample: 7}
events:
  - {at: 0.0, per_second: 20000.0, burst: 2000.0, kind: decap_limit, switch: tor-2-*}
  - {at: 0.0, per_second: 10000.0, burst: 250.0, kind: mirror_limit, switch: '*'}
  - {at: 0.0, per_second: 300.0, burst: 60.0, rack: tor-*, kind: host_policer}
  - {at: 0.0, kind: congestion, switch: tor-*, direction: down, rate: 8.7e-06}
  - {at: 0.0, kind: congestion, switch: tor-*, direction: down, rate: 3.5e-05}
  - {at: 0.0, per_second: 0.0, kind: decap_limit, switch: tor-1-5}
  - {at: 0.0, per_second: 0.0, kind: decap_limit, switch: spine-*}
  - {at: 1.43, rack: tor-1-5, share: 1.0, kind: host_stall, delay_ms: [100.0, 1500.0], drop: 0.05}
  - {at: 2.71, kind: link_down, switch: spine-0-0, peer: leaf-0-0}
  - {at: 3.92, kind: prober_loss, prober: prober-1, direction: up, rate: 0.012}
  - {at: 4.5, kind: link_down, switch: border-0, peer: spine-0-0}
