# Faults on switches whose copies are held up, or largely lost, on the management path.
name: late-copies
seed: 31
duration: 50
fabric: {pods: 4, tors_per_pod: 6, leaves_per_pod: 4, spines_per_plane: 3, borders: 3, hosts_per_tor: [12, 40], spine_chips: 4}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 2, for: 45, kind: mirror_delay, switch: "tor-[01]-*", delay_ms: [200, 1200]}
  - {at: 2, for: 45, kind: mirror_delay, switch: "leaf-2-*", delay_ms: [200, 1200]}
  - {at: 2, for: 45, kind: mirror_loss, switch: "tor-3-*", rate: 0.4}
  - {at: 6, for: 15, kind: loss, switch: tor-0-1, rate: 0.001, direction: down, stage: egress}
  - {at: 12, for: 15, kind: loss, switch: tor-1-2, rate: 0.001, direction: up}
  - {at: 18, for: 15, kind: loss, switch: leaf-2-1, rate: 0.001, direction: down}
  - {at: 24, for: 15, kind: loss, switch: tor-3-3, rate: 0.001, direction: down}
  - {at: 30, for: 15, kind: loss, switch: tor-3-0, rate: 0.001, direction: up, stage: egress}
