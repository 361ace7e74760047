name: innocent-2
seed: 1
duration: 11.23
fabric:
  pods: 2
  tors_per_pod: 4
  leaves_per_pod: 2
  spines_per_plane: 2
  borders: 2
  hosts_per_tor: [20, 20]
  nics_per_host: 1
  spine_chips: 2
  erspan: 3
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.002
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.02
events:
- {at: 0.31, for: 6.21, kind: host_down, rack: tor-0-3, share: 1.0}
- at: 1.47
  for: 9.76
  kind: host_stall
  rack: tor-*
  share: 1.0
  delay_ms: [100.0, 1500.0]
  drop: 0.002
- {at: 1.73, for: 9.44, kind: mirror_off, switch: spine-*}
- at: 1.74
  for: 9.44
  kind: host_stall
  rack: tor-1-0
  share: 1.0
  delay_ms: [0.0, 50.0]
  drop: 0.2
- at: 1.81
  for: 4.98
  kind: host_stall
  rack: tor-1-*
  share: 1.0
  delay_ms: [200.0, 6000.0]
  drop: 0.002
- {at: 2.36, for: 1.6266666666666667, kind: mirror_off, switch: tor-*}
- {at: 4.3133333333333335, for: 1.6266666666666667, kind: mirror_off, switch: tor-*}
- {at: 7.6866666666666665, for: 1.6266666666666667, kind: mirror_loss, switch: tor-*, rate: 0.05}
