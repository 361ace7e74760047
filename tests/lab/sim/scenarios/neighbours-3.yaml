name: neighbours-3
seed: 561
duration: 11.4
fabric:
  pods: 2
  tors_per_pod: 4
  leaves_per_pod: 2
  spines_per_plane: 2
  borders: 2
  hosts_per_tor: [20, 20]
  nics_per_host: 1
  spine_chips: 1
  erspan: 1
  mirror_egress: true
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.02
  mirror_delay_ms: [2.0, 100.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.005
events:
- {at: 1.36, for: 10.0, kind: loss, switch: tor-1-2, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.4, for: 10.0, kind: loss, switch: tor-1-0, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.4, for: 10.0, kind: loss, switch: tor-1-3, rate: 0.001, direction: any, stage: ingress, eats_mirror: true, within: 10.0}
