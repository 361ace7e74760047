# Dead switches at every tier, with quiet faults behind them.
name: dead-switches
seed: 5
duration: 65
fabric: {pods: 4, tors_per_pod: 6, leaves_per_pod: 4, spines_per_plane: 3, borders: 3, hosts_per_tor: [12, 40], spine_chips: 4}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 5, for: 15, kind: switch_down, switch: border-1}
  - {at: 8, for: 15, kind: loss, switch: tor-2-1, rate: 0.001, direction: down, stage: egress}
  - {at: 25, for: 15, kind: switch_down, switch: tor-0-1}
  - {at: 26, for: 15, kind: switch_down, switch: spine-1-1}
  - {at: 28, for: 15, kind: loss, switch: tor-3-1, rate: 0.001, direction: up}
  # This gives the same packets as a rack that is off, so it is due no page: see docs/outcomes.md.
  - {at: 44, for: 15, kind: loss, switch: tor-1-1, rate: 1.0, direction: down, stage: egress, expect: not_healthy}
  - {at: 45, for: 15, kind: corruption, switch: tor-1-3, rate: 0.005, keeps_checksum: true}
  - {at: 46, for: 15, kind: loss, switch: tor-2-4, rate: 1.0, direction: down, stage: egress, eats_mirror: true}
