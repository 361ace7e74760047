name: every-kind
seed: 0
duration: 99.19
fabric:
  pods: 2
  tors_per_pod: 6
  leaves_per_pod: 2
  spines_per_plane: 2
  borders: 4
  hosts_per_tor: [20, 20]
  nics_per_host: 1
  spine_chips: 4
  erspan: 1
  mirror_egress: true
  unmirrored: [border-3]
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.01
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.005
events:
- at: 0.67
  for: 12.0
  kind: host_stall
  rack: tor-1-3
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.0
- {at: 1.0, for: 12.0, kind: loss, switch: spine-0-0, rate: 0.34, direction: any, stage: egress, chip: 1, eats_mirror: true}
- {at: 14.29, for: 12.0, kind: loss, switch: tor-1-2, rate: 0.86, direction: any, stage: egress, peer: leaf-1-0, eats_mirror: false}
- at: 14.71
  for: 12.0
  kind: host_stall
  rack: tor-1-4
  share: 0.3
  delay_ms: [500.0, 12000.0]
  drop: 0.5
- at: 20.41
  for: 12.0
  kind: host_stall
  rack: tor-0-4
  share: 0.3
  delay_ms: [500.0, 12000.0]
  drop: 0.5
- {at: 27.42, for: 12.0, kind: blackhole, switch: tor-0-5, rate: 0.043, direction: down, stage: ingress, eats_mirror: true}
- at: 33.69
  for: 12.0
  kind: host_stall
  rack: tor-1-3
  share: 0.3
  delay_ms: [500.0, 12000.0]
  drop: 0.002
- at: 40.39
  for: 12.0
  kind: host_stall
  rack: tor-1-4
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.5
- {at: 40.71, for: 12.0, kind: switch_down, switch: tor-0-0, direction: any, stage: ingress, eats_mirror: false}
- at: 52.15
  for: 12.0
  kind: host_stall
  rack: tor-1-4
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.002
- {at: 53.83, for: 12.0, kind: loss, switch: border-2, rate: 0.027, direction: any, stage: egress, peer: spine-0-1, eats_mirror: false}
- at: 61.66
  for: 12.0
  kind: host_stall
  rack: tor-0-1
  share: 1.0
  delay_ms: [500.0, 12000.0]
  drop: 0.002
- {at: 67.26, for: 12.0, kind: loss, switch: leaf-1-1, rate: 0.001, direction: down, stage: ingress, eats_mirror: false}
- {at: 67.62, for: 12.0, kind: loss, switch: tor-0-2, rate: 0.001, direction: down, stage: ingress, eats_mirror: false}
- {at: 67.65, for: 12.0, kind: loss, switch: tor-0-3, rate: 0.001, direction: any, stage: ingress, eats_mirror: false}
- {at: 67.71, for: 12.0, kind: loss, switch: leaf-1-0, rate: 0.001, direction: any, stage: egress, eats_mirror: true}
- {at: 67.97, for: 12.0, kind: loss, switch: spine-1-1, rate: 0.05, direction: up, stage: ingress, eats_mirror: true}
- {at: 79.19, for: 20.0, kind: mirror_off, switch: tor-1-1}
- {at: 81.19, for: 12.0, kind: loss, switch: border-3, rate: 0.047, direction: down, stage: egress, eats_mirror: false, expect: either}
- {at: 85.19, for: 12.0, kind: loss, switch: tor-1-1, rate: 0.026, direction: up, stage: egress, eats_mirror: true, expect: either}
