# A network from a topology file: two levels, and each server has a NIC on each of eight rail switches.
name: from-a-file
seed: 1
duration: 30
fabric: {file: topologies/rail-with-spines.yaml}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 4, for: 20, kind: host_stall, host: gpu3, delay_ms: [200, 6000], drop: 0.2}
  - {at: 6, for: 20, kind: loss, switch: rail5, rate: 0.001, direction: down, stage: egress}
  - {at: 14, for: 14, kind: loss, switch: spine2, rate: 0.001, direction: up}
