# `first`, on a fabric in which nothing has an IPv4 address.
name: first-ipv6
seed: 1
duration: 30
fabric: {pods: 2, tors_per_pod: 4, leaves_per_pod: 2, spines_per_plane: 2, borders: 2, hosts_per_tor: 20, spine_chips: 4, families: [6]}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 5, for: 15, kind: loss, switch: tor-0-1, rate: 0.001, direction: down, stage: egress}
  - {at: 8, for: 15, kind: host_stall, rack: tor-1-2, delay_ms: [200, 6000], drop: 0.2}
  - {at: 14, for: 15, kind: loss, switch: leaf-1-0, rate: 0.001, direction: up}
