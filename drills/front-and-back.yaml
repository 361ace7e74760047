# A front end, two planes and two bare rails, with a fault in each.
name: front-and-back
seed: 1
duration: 30
fabric: {file: topologies/fleets/front-and-back.yaml}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 4, for: 20, kind: loss, switch: rail1, rate: 0.001, direction: down, stage: egress}
  - {at: 6, for: 20, kind: host_stall, host: gpu3, delay_ms: [200, 6000], drop: 0.2}
  - {at: 8, for: 20, kind: loss, switch: p1-spine2, rate: 0.001, direction: up}
  - {at: 14, for: 14, kind: loss, switch: spine1, rate: 0.001, direction: down}
