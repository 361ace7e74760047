name: innocent-1
seed: 0
duration: 10.53
fabric:
  pods: 2
  tors_per_pod: 4
  leaves_per_pod: 2
  spines_per_plane: 2
  borders: 3
  hosts_per_tor: [20, 20]
  nics_per_host: 2
  spine_chips: 4
  erspan: 3
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.01
  mirror_delay_ms: [2.0, 100.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.005
events:
- at: 0.28
  for: 4.04
  kind: host_stall
  rack: tor-0-0
  share: 0.3
  delay_ms: [100.0, 1500.0]
  drop: 0.2
- {at: 0.7, for: 6.97, kind: mirror_loss, switch: tor-*, rate: 0.95}
- {at: 1.02, for: 9.51, kind: host_down, rack: tor-1-1, share: 1.0}
- {at: 1.03, for: 4.04, kind: mirror_loss, switch: leaf-*, rate: 0.2}
- {at: 1.12, for: 7.86, kind: host_down, rack: tor-*, share: 0.5}
- {at: 1.32, for: 7.86, kind: mirror_loss, switch: '*', rate: 0.056}
- at: 1.38
  for: 6.97
  kind: host_stall
  rack: tor-*
  share: 1.0
  delay_ms: [0.0, 50.0]
  drop: 0.5
- at: 1.98
  for: 1.585
  kind: mirror_delay
  switch: leaf-*
  delay_ms: [300.0, 400.0]
- {at: 3.61, for: 1.585, kind: mirror_loss, switch: leaf-*, rate: 0.05}
- {at: 7.6899999999999995, for: 1.585, kind: mirror_loss, switch: leaf-*, rate: 0.87}
