# `quiet-loss`, on a fabric in which nothing has an IPv4 address.
name: quiet-loss-ipv6
seed: 2
duration: 70
fabric: {pods: 4, tors_per_pod: 6, leaves_per_pod: 4, spines_per_plane: 3, borders: 3, hosts_per_tor: [12, 40], spine_chips: 4, families: [6]}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 5, for: 15, kind: loss, switch: tor-0-0, rate: 0.001, direction: down, stage: ingress}
  - {at: 8, for: 15, kind: loss, switch: tor-1-3, rate: 0.001, direction: down, stage: egress}
  - {at: 12, for: 15, kind: loss, switch: tor-2-5, rate: 0.001, direction: up, stage: ingress}
  - {at: 16, for: 15, kind: loss, switch: tor-3-1, rate: 0.001, direction: up, stage: egress}
  - {at: 24, for: 15, kind: loss, switch: leaf-0-2, rate: 0.001, direction: down, stage: egress}
  - {at: 28, for: 15, kind: loss, switch: leaf-3-1, rate: 0.001, direction: up, stage: ingress}
  - {at: 38, for: 15, kind: loss, switch: spine-0-1, rate: 0.001, direction: down, stage: ingress}
  - {at: 42, for: 15, kind: loss, switch: spine-3-2, rate: 0.001, direction: up, stage: egress}
  - {at: 52, for: 15, kind: loss, switch: border-1, rate: 0.001, direction: down, stage: egress}
