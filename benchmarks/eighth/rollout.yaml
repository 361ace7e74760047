# An eighth of the fleet, on the day that bad firmware makes a thousand switches lose. See journal/a-thousand-faults.md.
classes: [default, storage]
cluster: {analyzers: 2, apis: 1, localizers: 2, probers: 1, stores: 1}
duration: 70
events:
- {at: 0, direction: down, kind: congestion, rate: 1.2e-05, switch: tor-*}
- {at: 0, direction: down, kind: congestion, rate: 8.0e-05, switch: tor-*-*7}
- {at: 0, direction: down, kind: congestion, rate: 0.002, share: 0.2, switch: 'tor-*[02468]-3'}
- {at: 0, kind: host_off, rack: tor-*, share: 0.01}
- {at: 0, kind: link_down, peer: spine-5-5, switch: leaf-0-5}
- {at: 0, kind: link_down, peer: spine-6-5, switch: leaf-3-6}
- {at: 9, direction: down, for: 5, kind: congestion, rate: 0.005, switch: tor-10-39}
- at: 27
  delay_ms: [200, 6000]
  drop: 0.2
  for: 20
  kind: host_stall
  rack: tor-15-45
- {at: 35, for: 30, kind: switch_off, switch: leaf-11-0}
- {at: 17.3, for: 45, kind: loss, switch: tor-4-32, rate: 0.001, direction: down, stage: ingress}
- {at: 16.2, for: 45, kind: loss, switch: tor-20-45, rate: 0.001, direction: up, stage: egress}
- {at: 15.4, for: 45, kind: loss, switch: leaf-22-0, rate: 0.001, direction: down, stage: ingress}
- {at: 18.3, for: 45, kind: loss, switch: tor-24-38, rate: 0.001, direction: up, stage: egress}
- {at: 17.1, for: 45, kind: loss, switch: tor-11-46, rate: 0.001, direction: up, stage: ingress}
- {at: 16.8, for: 45, kind: loss, switch: tor-19-40, rate: 0.005, direction: down, stage: ingress}
- {at: 19.8, for: 45, kind: loss, switch: tor-1-4, rate: 0.001, direction: up, stage: ingress}
- {at: 19.7, for: 45, kind: loss, switch: leaf-15-2, rate: 0.005, direction: up, stage: egress}
- {at: 16.9, for: 45, kind: loss, switch: tor-2-11, rate: 0.005, direction: down, stage: ingress}
- {at: 15.6, for: 45, kind: loss, switch: tor-22-25, rate: 0.001, direction: down, stage: egress}
- {at: 19.1, for: 45, kind: loss, switch: tor-1-14, rate: 0.005, direction: down, stage: ingress}
- {at: 19.4, for: 45, kind: loss, switch: tor-10-3, rate: 0.005, direction: down, stage: ingress, eats_mirror: true}
- {at: 15.1, for: 45, kind: loss, switch: tor-11-21, rate: 0.005, direction: down, stage: ingress}
- {at: 18.2, for: 45, kind: loss, switch: tor-2-13, rate: 0.001, direction: up, stage: egress}
- {at: 18.4, for: 45, kind: loss, switch: tor-21-38, rate: 0.005, direction: up, stage: egress}
- {at: 17.5, for: 45, kind: loss, switch: tor-8-27, rate: 0.001, direction: down, stage: ingress}
- {at: 18.6, for: 45, kind: loss, switch: tor-0-48, rate: 0.001, direction: up, stage: ingress}
- {at: 18.0, for: 45, kind: loss, switch: tor-4-23, rate: 0.005, direction: down, stage: egress}
- {at: 19.1, for: 45, kind: loss, switch: leaf-0-3, rate: 0.005, direction: down, stage: egress}
- {at: 19.0, for: 45, kind: loss, switch: tor-6-19, rate: 0.001, direction: down, stage: ingress}
- {at: 16.6, for: 45, kind: loss, switch: tor-3-9, rate: 0.005, direction: down, stage: ingress}
- {at: 18.7, for: 45, kind: loss, switch: tor-2-5, rate: 0.001, direction: down, stage: ingress}
- {at: 18.3, for: 45, kind: loss, switch: tor-17-29, rate: 0.005, direction: up, stage: ingress}
- {at: 16.7, for: 45, kind: loss, switch: tor-14-15, rate: 0.005, direction: down, stage: egress}
- {at: 16.5, for: 45, kind: loss, switch: tor-0-33, rate: 0.001, direction: up, stage: ingress}
- {at: 17.3, for: 45, kind: loss, switch: leaf-19-6, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
- {at: 15.2, for: 45, kind: loss, switch: tor-15-1, rate: 0.005, direction: down, stage: ingress}
- {at: 19.7, for: 45, kind: loss, switch: tor-24-37, rate: 0.005, direction: up, stage: egress}
- {at: 15.8, for: 45, kind: loss, switch: tor-15-34, rate: 0.005, direction: up, stage: egress}
- {at: 18.4, for: 45, kind: loss, switch: tor-18-2, rate: 0.005, direction: down, stage: egress}
- {at: 16.9, for: 45, kind: loss, switch: tor-20-17, rate: 0.001, direction: up, stage: egress}
- {at: 16.7, for: 45, kind: loss, switch: tor-8-5, rate: 0.001, direction: down, stage: egress}
- {at: 17.9, for: 45, kind: loss, switch: tor-22-13, rate: 0.005, direction: down, stage: egress, eats_mirror: true}
- {at: 15.4, for: 45, kind: loss, switch: leaf-13-2, rate: 0.005, direction: down, stage: egress}
- {at: 19.3, for: 45, kind: loss, switch: leaf-20-1, rate: 0.005, direction: up, stage: ingress}
- {at: 15.2, for: 45, kind: loss, switch: tor-20-22, rate: 0.005, direction: down, stage: egress}
- {at: 19.8, for: 45, kind: loss, switch: tor-12-22, rate: 0.001, direction: up, stage: ingress}
- {at: 16.8, for: 45, kind: loss, switch: tor-10-28, rate: 0.001, direction: down, stage: ingress}
- {at: 15.2, for: 45, kind: loss, switch: tor-13-13, rate: 0.005, direction: up, stage: egress}
- {at: 15.9, for: 45, kind: loss, switch: tor-9-39, rate: 0.001, direction: down, stage: ingress, eats_mirror: true}
- {at: 17.5, for: 45, kind: loss, switch: leaf-20-0, rate: 0.001, direction: down, stage: ingress}
- {at: 19.5, for: 45, kind: loss, switch: tor-21-2, rate: 0.005, direction: down, stage: egress}
- {at: 18.9, for: 45, kind: loss, switch: tor-21-20, rate: 0.005, direction: down, stage: ingress}
- {at: 16.4, for: 45, kind: loss, switch: tor-5-5, rate: 0.001, direction: down, stage: ingress}
- {at: 18.4, for: 45, kind: loss, switch: tor-15-44, rate: 0.001, direction: down, stage: ingress}
- {at: 16.9, for: 45, kind: loss, switch: tor-9-10, rate: 0.001, direction: down, stage: egress}
- {at: 18.8, for: 45, kind: loss, switch: tor-6-39, rate: 0.001, direction: down, stage: ingress}
- {at: 16.2, for: 45, kind: loss, switch: tor-15-36, rate: 0.005, direction: down, stage: egress, eats_mirror: true}
- {at: 16.9, for: 45, kind: loss, switch: tor-7-47, rate: 0.001, direction: down, stage: egress}
- {at: 16.3, for: 45, kind: loss, switch: tor-4-18, rate: 0.005, direction: down, stage: ingress}
- {at: 18.5, for: 45, kind: loss, switch: tor-21-31, rate: 0.001, direction: down, stage: ingress}
- {at: 17.5, for: 45, kind: loss, switch: leaf-22-1, rate: 0.005, direction: down, stage: egress}
- {at: 16.7, for: 45, kind: loss, switch: tor-3-18, rate: 0.005, direction: down, stage: egress}
- {at: 16.5, for: 45, kind: loss, switch: leaf-2-0, rate: 0.001, direction: down, stage: egress}
- {at: 19.6, for: 45, kind: loss, switch: tor-10-37, rate: 0.001, direction: up, stage: egress}
- {at: 15.4, for: 45, kind: loss, switch: tor-0-18, rate: 0.005, direction: up, stage: egress}
- {at: 19.3, for: 45, kind: loss, switch: tor-14-41, rate: 0.005, direction: up, stage: ingress}
- {at: 16.2, for: 45, kind: loss, switch: tor-2-37, rate: 0.005, direction: down, stage: egress}
- {at: 18.5, for: 45, kind: loss, switch: tor-24-45, rate: 0.005, direction: down, stage: ingress}
- {at: 18.4, for: 45, kind: loss, switch: tor-10-46, rate: 0.001, direction: up, stage: egress}
- {at: 19.9, for: 45, kind: loss, switch: tor-16-17, rate: 0.001, direction: up, stage: ingress}
- {at: 16.7, for: 45, kind: loss, switch: tor-19-23, rate: 0.005, direction: down, stage: ingress, eats_mirror: true}
- {at: 15.2, for: 45, kind: loss, switch: tor-12-28, rate: 0.005, direction: down, stage: ingress}
- {at: 18.6, for: 45, kind: loss, switch: tor-0-19, rate: 0.005, direction: up, stage: egress}
- {at: 15.8, for: 45, kind: loss, switch: tor-22-38, rate: 0.005, direction: up, stage: ingress}
- {at: 19.2, for: 45, kind: loss, switch: tor-1-39, rate: 0.005, direction: up, stage: ingress}
- {at: 16.1, for: 45, kind: loss, switch: tor-18-14, rate: 0.005, direction: down, stage: ingress}
- {at: 15.9, for: 45, kind: loss, switch: tor-13-40, rate: 0.001, direction: down, stage: egress}
- {at: 16.2, for: 45, kind: loss, switch: tor-20-32, rate: 0.005, direction: up, stage: egress}
- {at: 17.4, for: 45, kind: loss, switch: tor-4-47, rate: 0.001, direction: up, stage: ingress}
- {at: 17.0, for: 45, kind: loss, switch: tor-3-30, rate: 0.005, direction: up, stage: egress}
- {at: 15.7, for: 45, kind: loss, switch: tor-12-2, rate: 0.005, direction: down, stage: ingress}
- {at: 16.1, for: 45, kind: loss, switch: tor-12-35, rate: 0.001, direction: up, stage: ingress}
- {at: 16.1, for: 45, kind: loss, switch: tor-4-0, rate: 0.005, direction: up, stage: ingress}
- {at: 15.4, for: 45, kind: loss, switch: tor-7-38, rate: 0.001, direction: down, stage: egress}
- {at: 15.2, for: 45, kind: loss, switch: tor-17-46, rate: 0.005, direction: up, stage: egress}
- {at: 17.6, for: 45, kind: loss, switch: tor-16-22, rate: 0.005, direction: up, stage: ingress}
- {at: 18.7, for: 45, kind: loss, switch: tor-13-1, rate: 0.005, direction: down, stage: egress}
- {at: 17.4, for: 45, kind: loss, switch: tor-24-6, rate: 0.005, direction: down, stage: ingress, eats_mirror: true}
- {at: 16.2, for: 45, kind: loss, switch: leaf-20-3, rate: 0.005, direction: up, stage: egress}
- {at: 17.8, for: 45, kind: loss, switch: tor-14-38, rate: 0.001, direction: down, stage: ingress}
- {at: 18.5, for: 45, kind: loss, switch: tor-16-34, rate: 0.005, direction: up, stage: egress}
- {at: 19.8, for: 45, kind: loss, switch: tor-23-40, rate: 0.005, direction: up, stage: egress}
- {at: 19.1, for: 45, kind: loss, switch: tor-7-5, rate: 0.005, direction: down, stage: egress}
- {at: 17.7, for: 45, kind: loss, switch: tor-7-43, rate: 0.001, direction: down, stage: ingress}
- {at: 17.7, for: 45, kind: loss, switch: tor-20-15, rate: 0.005, direction: down, stage: egress}
- {at: 16.3, for: 45, kind: loss, switch: tor-11-34, rate: 0.001, direction: down, stage: ingress, eats_mirror: true}
- {at: 15.7, for: 45, kind: loss, switch: leaf-14-0, rate: 0.005, direction: up, stage: egress}
- {at: 17.9, for: 45, kind: loss, switch: tor-15-6, rate: 0.001, direction: down, stage: egress}
- {at: 18.3, for: 45, kind: loss, switch: tor-24-44, rate: 0.001, direction: up, stage: ingress}
- {at: 18.8, for: 45, kind: loss, switch: leaf-22-4, rate: 0.001, direction: down, stage: ingress, eats_mirror: true}
- {at: 15.9, for: 45, kind: loss, switch: leaf-10-5, rate: 0.005, direction: down, stage: ingress, eats_mirror: true}
- {at: 19.1, for: 45, kind: loss, switch: tor-18-8, rate: 0.005, direction: up, stage: egress}
- {at: 16.7, for: 45, kind: loss, switch: tor-17-4, rate: 0.001, direction: down, stage: egress}
- {at: 17.6, for: 45, kind: loss, switch: tor-20-4, rate: 0.005, direction: down, stage: egress}
- {at: 19.8, for: 45, kind: loss, switch: tor-2-19, rate: 0.001, direction: down, stage: ingress}
- {at: 18.3, for: 45, kind: loss, switch: tor-19-41, rate: 0.005, direction: up, stage: egress}
- {at: 19.5, for: 45, kind: loss, switch: tor-14-27, rate: 0.001, direction: up, stage: egress}
- {at: 18.7, for: 45, kind: loss, switch: tor-14-44, rate: 0.001, direction: down, stage: ingress}
- {at: 17.9, for: 45, kind: loss, switch: tor-19-49, rate: 0.001, direction: down, stage: ingress}
- {at: 16.9, for: 45, kind: loss, switch: tor-8-40, rate: 0.001, direction: down, stage: egress}
- {at: 17.1, for: 45, kind: loss, switch: tor-22-41, rate: 0.005, direction: up, stage: ingress}
- {at: 15.9, for: 45, kind: loss, switch: tor-19-9, rate: 0.001, direction: down, stage: egress}
- {at: 18.5, for: 45, kind: loss, switch: tor-5-24, rate: 0.001, direction: down, stage: egress}
- {at: 19.8, for: 45, kind: loss, switch: leaf-10-6, rate: 0.005, direction: up, stage: ingress}
- {at: 18.9, for: 45, kind: loss, switch: tor-19-27, rate: 0.001, direction: up, stage: egress}
- {at: 15.2, for: 45, kind: loss, switch: tor-17-8, rate: 0.005, direction: up, stage: egress}
- {at: 17.7, for: 45, kind: loss, switch: tor-18-30, rate: 0.005, direction: up, stage: egress}
- {at: 16.3, for: 45, kind: loss, switch: tor-5-48, rate: 0.005, direction: up, stage: egress}
- {at: 18.9, for: 45, kind: loss, switch: tor-8-6, rate: 0.001, direction: down, stage: egress}
- {at: 15.1, for: 45, kind: loss, switch: tor-15-7, rate: 0.005, direction: up, stage: ingress}
- {at: 18.9, for: 45, kind: loss, switch: tor-8-15, rate: 0.005, direction: down, stage: egress}
- {at: 15.0, for: 45, kind: loss, switch: tor-20-44, rate: 0.005, direction: up, stage: egress}
- {at: 15.8, for: 45, kind: loss, switch: tor-17-15, rate: 0.005, direction: down, stage: ingress}
- {at: 15.4, for: 45, kind: loss, switch: tor-3-29, rate: 0.005, direction: down, stage: egress, eats_mirror: true}
- {at: 18.4, for: 45, kind: loss, switch: tor-21-4, rate: 0.001, direction: down, stage: ingress}
- {at: 16.9, for: 45, kind: loss, switch: tor-11-24, rate: 0.001, direction: up, stage: ingress}
- {at: 15.7, for: 45, kind: loss, switch: leaf-14-7, rate: 0.005, direction: down, stage: ingress}
- {at: 18.7, for: 45, kind: loss, switch: tor-10-17, rate: 0.005, direction: up, stage: ingress}
- {at: 16.9, for: 45, kind: loss, switch: tor-20-46, rate: 0.005, direction: down, stage: ingress}
- {at: 15.6, for: 45, kind: loss, switch: tor-14-12, rate: 0.001, direction: down, stage: egress}
- {at: 19.4, for: 45, kind: loss, switch: tor-23-7, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
- {at: 15.4, for: 45, kind: loss, switch: tor-9-34, rate: 0.005, direction: up, stage: egress}
- {at: 15.4, for: 45, kind: loss, switch: tor-2-17, rate: 0.001, direction: up, stage: egress}
- {at: 18.7, for: 45, kind: loss, switch: tor-2-32, rate: 0.001, direction: down, stage: egress}
fabric:
  borders: 2
  hosts_per_tor: [8, 32]
  leaves_per_pod: 8
  pods: 25
  spine_chips: 4
  spines_per_plane: 6
  tors_per_pod: 50
name: eighth-rollout
noise:
  busy_hosts: 0.01
  clock_skew_ms: 200
  loss: [2.0e-07, 2.0e-05]
  mirror_delay_ms: [5, 800]
  mirror_duplicate: 0.001
  mirror_loss: 0.01
probing: {cell_size: 1460}
record: {sample: 251}
seed: 81201
