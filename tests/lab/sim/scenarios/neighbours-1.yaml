name: neighbours-1
seed: 80
duration: 11.620000000000001
fabric:
  pods: 2
  tors_per_pod: 4
  leaves_per_pod: 2
  spines_per_plane: 3
  borders: 2
  hosts_per_tor: [8, 48]
  nics_per_host: 1
  spine_chips: 1
  erspan: 3
  mirror_egress: false
cluster: {probers: 2, analyzers: 1}
noise:
  loss: 2.0e-06
  mirror_loss: 0.01
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 200.0
  busy_hosts: 0.02
events:
- {at: 1.02, for: 10.0, kind: loss, switch: spine-1-2, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.42, for: 10.0, kind: loss, switch: spine-1-1, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.54, for: 10.0, kind: loss, switch: spine-0-2, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.55, for: 10.0, kind: loss, switch: spine-1-0, rate: 0.001, direction: down, stage: ingress, eats_mirror: true, within: 10.0}
- {at: 1.62, for: 10.0, kind: loss, switch: border-1, rate: 0.001, direction: down, stage: egress, eats_mirror: false, within: 10.0}
