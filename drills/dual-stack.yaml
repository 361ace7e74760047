# 0.1% of one address family alone, at each tier, beside a stalled rack. Each alert must say which.
name: dual-stack
seed: 3
duration: 56
fabric: {pods: 2, tors_per_pod: 4, leaves_per_pod: 2, spines_per_plane: 2, borders: 2, hosts_per_tor: 20, families: [4, 6]}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 5, for: 22, kind: loss, switch: tor-0-1, rate: 0.001, direction: down, stage: egress, family: 6}
  - {at: 8, for: 15, kind: host_stall, rack: tor-1-2, delay_ms: [200, 6000], drop: 0.2}
  - {at: 10, for: 22, kind: loss, switch: leaf-1-0, rate: 0.001, direction: up, family: 6}
  - {at: 33, for: 22, kind: loss, switch: spine-1-1, rate: 0.001, direction: down, family: 6}
  - {at: 33, for: 22, kind: loss, switch: tor-1-0, rate: 0.001, direction: up, stage: egress, family: 4}
