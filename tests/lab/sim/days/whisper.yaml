name: whisper
seed: 0
duration: 98.72
fabric:
  pods: 2
  tors_per_pod: 5
  leaves_per_pod: 2
  spines_per_plane: 3
  borders: 2
  hosts_per_tor: [8, 48]
  nics_per_host: 2
  spine_chips: 4
  erspan: 3
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.002
  mirror_delay_ms: [2.0, 100.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.02
events:
- {at: 1.0, for: 90.0, kind: loss, switch: spine-1-0, rate: 0.0001, direction: down, stage: egress, eats_mirror: false, within: 90.0}
- at: 2.13
  for: 12.0
  kind: host_stall
  rack: tor-0-0
  share: 0.3
  delay_ms: [0.0, 50.0]
  drop: 0.05
- {at: 2.91, for: 90.0, kind: loss, switch: tor-1-2, rate: 0.0001, direction: any, stage: ingress, eats_mirror: false, within: 90.0}
- {at: 4.66, for: 90.0, kind: loss, switch: tor-1-3, rate: 0.0001, direction: down, stage: egress, eats_mirror: false, within: 90.0}
- {at: 6.59, for: 90.0, kind: loss, switch: tor-0-2, rate: 0.0001, direction: down, stage: ingress, eats_mirror: false, within: 90.0}
- {at: 7.2, for: 90.0, kind: loss, switch: border-1, rate: 0.0001, direction: across, stage: ingress, eats_mirror: false, within: 90.0}
- {at: 8.72, for: 90.0, kind: loss, switch: tor-1-0, rate: 0.0001, direction: down, stage: ingress, eats_mirror: false, within: 90.0}
- at: 10.46
  for: 12.0
  kind: host_stall
  rack: tor-0-0
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.05
- at: 24.68
  for: 12.0
  kind: host_stall
  rack: tor-1-4
  share: 0.3
  delay_ms: [200.0, 6000.0]
  drop: 0.002
- at: 30.98
  for: 12.0
  kind: host_stall
  rack: tor-0-3
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.05
- at: 44.38
  for: 12.0
  kind: host_stall
  rack: tor-0-4
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.0
- at: 52.77
  for: 12.0
  kind: host_stall
  rack: tor-1-1
  share: 0.3
  delay_ms: [500.0, 12000.0]
  drop: 0.05
- at: 64.11
  for: 12.0
  kind: host_stall
  rack: tor-0-0
  share: 0.3
  delay_ms: [500.0, 12000.0]
  drop: 0.0
- at: 71.76
  for: 12.0
  kind: host_stall
  rack: tor-0-3
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.002
- at: 80.3
  for: 12.0
  kind: host_stall
  rack: tor-0-4
  share: 0.3
  delay_ms: [500.0, 12000.0]
  drop: 0.5
