# Two buildings with a prober in each. A link between them loses 0.1% one way, and then a ToR of the second does.
# Meanwhile a ToR of the first, which has only two NICs, loses 0.3%.
name: two-buildings
seed: 1
duration: 30
fabric: {file: topologies/fleets/two-buildings-full-rack.yaml}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 4, for: 20, kind: loss, switch: a-spine1, peer: b-spine1, rate: 0.001, stage: egress}
  - {at: 6, for: 20, kind: host_stall, host: a3, delay_ms: [200, 6000], drop: 0.2}
  - {at: 9, for: 16, kind: loss, switch: a-tor1, rate: 0.003, direction: down, stage: egress}
  - {at: 14, for: 14, kind: loss, switch: b-tor2, rate: 0.001, direction: down, stage: egress}
