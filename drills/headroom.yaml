# Larkfield with a census so dense that the analyzers take over 15 million copies a second.
name: headroom
seed: 103
duration: 65
fabric: {pods: 200, tors_per_pod: 50, leaves_per_pod: 8, spines_per_plane: 48, borders: 16, hosts_per_tor: 20, spine_chips: 4}
cluster: {probers: 8, analyzers: 6, stores: 3, apis: 2}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
record: {sample: 251}
probing: {census: 6.5, headroom: 1.3}
events:
  - {at: 20, for: 15, kind: loss, switch: tor-77-7, rate: 0.001, direction: down, stage: egress}
  - {at: 40, for: 15, kind: loss, switch: leaf-150-3, rate: 0.001, direction: up}
