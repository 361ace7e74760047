# One store at a time runs for only a fifth of the time, but too often to lose an election.
# The cut puts the lab's relay, and its delay, between all nodes. Every outcome and alert is due as usual.
name: store-stutters
seed: 4102
duration: 125
fabric: {pods: 12, tors_per_pod: 12, leaves_per_pod: 4, spines_per_plane: 3, borders: 3, hosts_per_tor: [12, 28], spine_chips: 4}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
record: {sample: 211}
events:
  - {at: 12, for: 20, kind: pause, process: store-leader, every: 0.5, active: 0.4}
  - {at: 12, for: 16, kind: loss, switch: tor-8-3, rate: 0.001, direction: down, stage: ingress}
  - {at: 12, for: 16, kind: loss, switch: spine-0-0, rate: 0.001, direction: up, stage: ingress}
  - {at: 40, for: 20, kind: pause, process: store-leader, every: 0.5, active: 0.45}
  - {at: 40, for: 16, kind: loss, switch: tor-9-5, rate: 0.001, direction: up, stage: egress}
  - {at: 68, for: 15, kind: pause, process: store-leader, every: 0.2, active: 0.17}
  - {at: 68, for: 16, kind: loss, switch: leaf-2-1, rate: 0.001, direction: down}
  - {at: 92, for: 20, kind: pause, process: store-leader, every: 1, active: 0.6}
  - {at: 92, for: 16, kind: loss, switch: tor-3-7, rate: 0.001, direction: down}
  - {at: 118, for: 1, kind: cut, process: api-1}
