name: steady-loss
seed: 0
duration: 57.73
fabric:
  pods: 4
  tors_per_pod: 3
  leaves_per_pod: 4
  spines_per_plane: 3
  borders: 2
  hosts_per_tor: [4, 24]
  nics_per_host: 1
  spine_chips: 1
  erspan: 1
  mirror_egress: false
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.01
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.005
events:
- {at: 1.0, for: 10.0, kind: loss, switch: leaf-0-0, rate: 0.001, direction: any, stage: egress, eats_mirror: false, within: 10.0}
- at: 1.38
  for: 12.0
  kind: host_stall
  rack: tor-2-1
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.0
- {at: 2.72, for: 10.0, kind: loss, switch: spine-0-2, rate: 0.001, direction: down, stage: ingress, eats_mirror: false, within: 10.0}
- {at: 6.16, for: 10.0, kind: loss, switch: leaf-2-0, rate: 0.001, direction: any, stage: egress, eats_mirror: false, within: 10.0}
- {at: 9.3, for: 10.0, kind: loss, switch: leaf-3-2, rate: 0.001, direction: up, stage: egress, eats_mirror: true, within: 10.0}
- at: 10.05
  for: 12.0
  kind: host_stall
  rack: tor-1-2
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.5
- {at: 10.96, for: 10.0, kind: loss, switch: leaf-3-1, rate: 0.001, direction: any, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 11.37, for: 10.0, kind: loss, switch: tor-3-2, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 12.9, for: 10.0, kind: loss, switch: spine-0-1, rate: 0.001, direction: up, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 13.73, for: 10.0, kind: loss, switch: spine-2-2, rate: 0.001, direction: up, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 17.23, for: 10.0, kind: loss, switch: spine-2-1, rate: 0.001, direction: down, stage: ingress, eats_mirror: false, within: 10.0}
- {at: 19.91, for: 10.0, kind: loss, switch: leaf-2-2, rate: 0.001, direction: down, stage: ingress, eats_mirror: false, within: 10.0}
- at: 20.93
  for: 12.0
  kind: host_stall
  rack: tor-1-2
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.2
- {at: 22.48, for: 10.0, kind: loss, switch: leaf-1-2, rate: 0.001, direction: any, stage: egress, eats_mirror: false, within: 10.0}
- {at: 27.03, for: 10.0, kind: loss, switch: spine-0-0, rate: 0.001, direction: up, stage: egress, eats_mirror: false, within: 10.0}
- {at: 29.06, for: 10.0, kind: loss, switch: leaf-0-3, rate: 0.001, direction: across, stage: egress, eats_mirror: true, within: 10.0}
- {at: 30.46, for: 10.0, kind: loss, switch: spine-1-0, rate: 0.001, direction: up, stage: ingress, eats_mirror: false, within: 10.0}
- {at: 33.28, for: 10.0, kind: loss, switch: tor-2-2, rate: 0.001, direction: up, stage: egress, eats_mirror: false, within: 10.0}
- at: 34.01
  for: 12.0
  kind: host_stall
  rack: tor-3-0
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.05
- at: 36.39
  for: 15.0
  kind: host_stall
  rack: tor-0-0
  share: 1.0
  delay_ms: [0.0, 50.0]
  drop: 0.0
- {at: 37.41, for: 10.0, kind: loss, switch: tor-0-0, rate: 0.001, direction: up, stage: egress, eats_mirror: false, within: 10.0}
- {at: 40.88, for: 10.0, kind: loss, switch: tor-0-1, rate: 0.001, direction: down, stage: egress, eats_mirror: true, within: 10.0}
- {at: 42.82, for: 10.0, kind: loss, switch: border-1, rate: 0.001, direction: up, stage: egress, eats_mirror: false, within: 10.0}
- at: 44.26
  for: 12.0
  kind: host_stall
  rack: tor-2-1
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.05
- {at: 44.34, for: 10.0, kind: loss, switch: tor-2-0, rate: 0.001, direction: down, stage: egress, eats_mirror: true, within: 10.0}
- {at: 44.86, for: 10.0, kind: loss, switch: tor-1-0, rate: 0.001, direction: any, stage: egress, eats_mirror: true, within: 10.0}
- {at: 47.73, for: 10.0, kind: loss, switch: leaf-0-1, rate: 0.001, direction: any, stage: egress, eats_mirror: true, within: 10.0}
