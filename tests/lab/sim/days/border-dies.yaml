name: border-dies
seed: 7011
duration: 95.9
fabric:
  pods: 4
  tors_per_pod: 6
  leaves_per_pod: 2
  spines_per_plane: 2
  borders: 2
  hosts_per_tor: [20, 20]
  nics_per_host: 1
  spine_chips: 2
  erspan: 3
  mirror_egress: true
  unmirrored: [spine-1-0]
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.002
  mirror_delay_ms: [2.0, 100.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.005
events:
- {at: 1.0, for: 12.0, kind: loss, switch: spine-0-0, rate: 0.25, direction: any, stage: ingress, chip: 0, eats_mirror: true}
- at: 2.16
  for: 12.0
  kind: host_stall
  rack: tor-0-5
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.05
- at: 13.24
  for: 12.0
  kind: host_stall
  rack: tor-2-3
  share: 0.3
  delay_ms: [100.0, 1500.0]
  drop: 0.05
- {at: 13.27, for: 12.0, kind: switch_down, switch: tor-2-1, direction: any, stage: ingress, eats_mirror: false}
- at: 24.0
  for: 12.0
  kind: host_stall
  rack: tor-1-1
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.5
- {at: 25.85, for: 12.0, kind: loss, switch: tor-1-0, rate: 0.045, direction: any, stage: ingress, peer: leaf-1-0, eats_mirror: false}
- at: 32.73
  for: 12.0
  kind: host_stall
  rack: tor-0-1
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.2
- {at: 38.42, for: 12.0, kind: switch_down, switch: border-0, direction: any, stage: ingress, eats_mirror: true}
- at: 44.59
  for: 12.0
  kind: host_stall
  rack: tor-1-3
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.002
- at: 50.66
  for: 15.0
  kind: host_stall
  rack: tor-0-2
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.002
- {at: 50.71, for: 12.0, kind: corruption, switch: tor-0-2, rate: 0.2, keeps_checksum: true, direction: any, stage: egress, eats_mirror: false}
- at: 54.21
  for: 12.0
  kind: host_stall
  rack: tor-0-0
  share: 0.3
  delay_ms: [0.0, 50.0]
  drop: 0.05
- at: 62.76
  for: 12.0
  kind: host_stall
  rack: tor-1-4
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.5
- {at: 64.28, for: 12.0, kind: loss, switch: tor-3-2, rate: 0.001, direction: up, stage: egress, eats_mirror: true}
- {at: 64.3, for: 12.0, kind: loss, switch: leaf-0-0, rate: 0.05, direction: up, stage: egress, eats_mirror: true}
- {at: 64.35, for: 12.0, kind: loss, switch: tor-3-1, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
- {at: 64.55, for: 12.0, kind: loss, switch: leaf-1-1, rate: 0.001, direction: across, stage: ingress, eats_mirror: true}
- {at: 64.85, for: 12.0, kind: loss, switch: tor-2-4, rate: 0.001, direction: down, stage: egress, eats_mirror: false}
- {at: 75.9, for: 20.0, kind: mirror_off, switch: tor-0-0}
- {at: 77.9, for: 12.0, kind: loss, switch: spine-1-0, rate: 0.0019, direction: any, stage: ingress, eats_mirror: true, expect: either}
- {at: 81.9, for: 12.0, kind: loss, switch: tor-0-0, rate: 0.051, direction: down, stage: ingress, eats_mirror: false, expect: either}
