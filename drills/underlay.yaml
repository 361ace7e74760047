# A topology with no hosts, which only loopbacks test.
name: underlay
seed: 1
duration: 30
fabric: {file: topologies/fleets/underlay.yaml}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], clock_skew_ms: 200}
events:
  - {at: 4, for: 20, kind: loss, switch: leaf3, rate: 0.001, direction: up, stage: egress}
  - {at: 14, for: 14, kind: loss, switch: spine2, rate: 0.001, direction: across}
