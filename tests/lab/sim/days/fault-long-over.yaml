name: fault-long-over
seed: 7020
duration: 96.46
fabric:
  pods: 2
  tors_per_pod: 5
  leaves_per_pod: 4
  spines_per_plane: 2
  borders: 2
  hosts_per_tor: [8, 48]
  nics_per_host: 1
  spine_chips: 4
  erspan: 3
  mirror_egress: true
  unmirrored: [border-1]
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.02
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.02
events:
- {at: 1.0, for: 12.0, kind: blackhole, switch: tor-1-1, rate: 0.064, direction: any, stage: ingress, eats_mirror: true}
- at: 4.45
  for: 12.0
  kind: host_stall
  rack: tor-0-1
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.05
- {at: 13.24, for: 12.0, kind: corruption, switch: spine-1-0, rate: 0.02, direction: down, stage: egress, eats_mirror: false}
- at: 13.66
  for: 12.0
  kind: host_stall
  rack: tor-0-2
  share: 0.3
  delay_ms: [500.0, 12000.0]
  drop: 0.5
- at: 21.77
  for: 12.0
  kind: host_stall
  rack: tor-0-2
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.05
- {at: 26.07, for: 12.0, kind: loss, switch: tor-1-2, rate: 0.068, direction: down, stage: ingress, min_bytes: 1000, eats_mirror: true}
- at: 30.87
  for: 12.0
  kind: host_stall
  rack: tor-0-1
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.0
- {at: 38.31, for: 12.0, kind: blackhole, switch: spine-2-1, rate: 0.096, direction: across, stage: ingress, eats_mirror: true}
- at: 42.02
  for: 12.0
  kind: host_stall
  rack: tor-0-4
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.05
- {at: 51.37, for: 12.0, kind: loss, switch: leaf-0-0, rate: 0.21, direction: any, stage: egress, peer: spine-0-0, eats_mirror: false}
- at: 52.7
  for: 12.0
  kind: host_stall
  rack: tor-0-2
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.0
- at: 63.08
  for: 15.0
  kind: host_stall
  rack: tor-1-3
  share: 0.3
  delay_ms: [100.0, 1500.0]
  drop: 0.05
- {at: 64.63, for: 12.0, kind: loss, switch: tor-1-3, rate: 0.001, direction: up, stage: egress, eats_mirror: false}
- at: 64.69
  for: 12.0
  kind: host_stall
  rack: tor-0-3
  share: 0.3
  delay_ms: [100.0, 1500.0]
  drop: 0.002
- {at: 64.85, for: 12.0, kind: loss, switch: leaf-1-3, rate: 0.001, direction: up, stage: egress, eats_mirror: false}
- {at: 64.9, for: 12.0, kind: loss, switch: tor-1-0, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
- {at: 64.91, for: 12.0, kind: loss, switch: leaf-1-0, rate: 0.001, direction: up, stage: ingress, eats_mirror: true}
- {at: 65.27, for: 12.0, kind: loss, switch: spine-1-1, rate: 0.05, direction: down, stage: ingress, eats_mirror: true}
- {at: 76.46, for: 20.0, kind: mirror_off, switch: tor-0-2}
- {at: 78.46, for: 12.0, kind: loss, switch: border-1, rate: 0.006, direction: down, stage: egress, eats_mirror: true, expect: either}
- {at: 82.46, for: 12.0, kind: loss, switch: tor-0-2, rate: 0.0038, direction: any, stage: ingress, eats_mirror: true, expect: either}
