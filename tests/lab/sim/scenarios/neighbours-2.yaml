name: neighbours-2
seed: 461
duration: 11.870000000000001
fabric:
  pods: 2
  tors_per_pod: 5
  leaves_per_pod: 2
  spines_per_plane: 3
  borders: 3
  hosts_per_tor: [12, 40]
  nics_per_host: 1
  spine_chips: 4
  erspan: 3
  mirror_egress: false
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.01
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.01
events:
- {at: 1.12, for: 10.0, kind: loss, switch: tor-0-0, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.37, for: 10.0, kind: loss, switch: tor-0-2, rate: 0.001, direction: any, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.78, for: 10.0, kind: loss, switch: tor-0-1, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.87, for: 10.0, kind: loss, switch: tor-0-3, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
