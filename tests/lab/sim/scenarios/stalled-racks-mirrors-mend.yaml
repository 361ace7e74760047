# Every rack stalls while its ToR's mirror loses most copies, and then the mirrors mend. No switch is at fault.
name: stalled-racks-mirrors-mend
seed: 1192326654
duration: 20.5
fabric:
  pods: 3
  tors_per_pod: 4
  leaves_per_pod: 2
  spines_per_plane: 3
  borders: 2
  hosts_per_tor: [20, 20]
  nics_per_host: 1
  spine_chips: 1
  erspan: 1
  mirror_egress: false
cluster: {probers: 2, analyzers: 1}
classes: [default, storage]
topology_mistakes:
- {kind: hosts_swapped, name: host-1-1-7, other: host-0-3-14}
noise:
  loss: [2.0e-07, 2.0e-05]
  mirror_loss: 0.026
  mirror_delay_ms: [2.0, 100.0]
  mirror_duplicate: 0.01
  clock_skew_ms: 200.0
  busy_hosts: 0.005
record: {sample: 7}
events:
  - {at: 0.0, host: host-0-3-11, kind: host_off}
  - {at: 0.0, host: host-1-0-19, kind: host_off}
  - {at: 0.0, kind: link_down, switch: leaf-2-1, peer: spine-1-1}
  - {at: 0.0, kind: link_down, switch: spine-1-1, peer: leaf-0-1}
  - {at: 0.0, per_second: 6000.0, burst: 600.0, kind: decap_limit, switch: tor-1-*}
  - {at: 1.94, for: 21.74, kind: maintenance, switch: border-0}
  - {at: 3.12, for: 8.29, kind: mirror_loss, switch: tor-0-2, rate: 0.037}
  - {at: 3.14, for: 20.98, kind: link_down, switch: spine-1-2, peer: leaf-2-1}
  - {at: 4.01, for: 25.47, host: host-0-3-12, kind: host_off}
  - {at: 7.44, for: 16.65, host: host-1-0-8, kind: host_off}
  - {at: 12.21, for: 6.1, rack: tor-*, share: 1.0, kind: host_stall, delay_ms: [500.0, 12000.0], drop: 0.2}
  - {at: 12.67, for: 6.1, kind: mirror_loss, switch: tor-*, rate: 0.95}
  - {at: 14.94, for: 12.6, kind: prober_loss, prober: prober-1, direction: up, rate: 0.00055}
