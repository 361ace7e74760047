# Analyzers and probers run for only a fifth of each second, as on a machine that swaps, each as faults begin.
# One machine of a role is failed at a time, so every alert is due as usual.
name: stutter
seed: 31
duration: 100
fabric: {pods: 4, tors_per_pod: 6, leaves_per_pod: 4, spines_per_plane: 3, borders: 3, hosts_per_tor: [12, 40], spine_chips: 4}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 12, for: 16, kind: pause, process: analyzer-0, every: 1, active: 0.8}
  - {at: 12, for: 15, kind: loss, switch: tor-1-4, rate: 0.001, direction: down}
  - {at: 14, for: 15, kind: loss, switch: spine-1-0, rate: 0.001, direction: up}
  - {at: 32, for: 16, kind: pause, process: prober-0, every: 1, active: 0.8}
  - {at: 32, for: 15, kind: loss, switch: leaf-2-0, rate: 0.001, direction: up}
  - {at: 34, for: 15, kind: loss, switch: tor-3-1, rate: 0.001, direction: down, stage: egress}
  - {at: 52, for: 16, kind: pause, process: analyzer-2, every: 0.5, active: 0.4}
  - {at: 52, for: 15, kind: loss, switch: border-2, rate: 0.001, direction: down}
  - {at: 54, for: 15, kind: loss, switch: tor-0-0, rate: 0.001, direction: up, stage: egress}
  - {at: 72, for: 18, kind: pause, process: analyzer-1, every: 1, active: 0.8}
  - {at: 72.5, for: 18, kind: pause, process: prober-1, every: 1, active: 0.8}
  - {at: 72, for: 15, kind: loss, switch: tor-2-5, rate: 0.001, direction: up}
  - {at: 75, for: 15, kind: loss, switch: leaf-0-3, rate: 0.02, direction: down}
