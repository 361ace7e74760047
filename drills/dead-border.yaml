# One border of two is dead, so three probes in four die. The rest of the fabric must stay watched.
name: dead-border
seed: 1
duration: 40
fabric: {pods: 2, tors_per_pod: 4, leaves_per_pod: 2, spines_per_plane: 2, borders: 2, hosts_per_tor: 20, spine_chips: 4}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 10, for: 30, kind: switch_down, switch: border-1}
  - {at: 20, for: 15, kind: loss, switch: tor-1-1, rate: 0.001, direction: down, stage: egress}
  - {at: 25, for: 15, kind: loss, switch: leaf-0-1, rate: 0.001, direction: up}
