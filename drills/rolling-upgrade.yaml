# Every node is restarted in turn, while faults come and go. With --upgrade-from, each comes back as the new build.
name: rolling-upgrade
seed: 44
duration: 100
fabric: {pods: 4, tors_per_pod: 6, leaves_per_pod: 4, spines_per_plane: 3, borders: 3, hosts_per_tor: [12, 40], spine_chips: 4}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 2, for: 20, kind: loss, switch: tor-2-2, rate: 0.001, direction: up}
  - {at: 4, for: 1, kind: kill, process: analyzer-0}
  - {at: 14, for: 15, kind: loss, switch: tor-1-4, rate: 0.001, direction: down}
  - {at: 16, for: 1, kind: kill, process: api-0}
  - {at: 22, for: 1, kind: kill, process: prober-0}
  - {at: 30, for: 15, kind: loss, switch: leaf-2-0, rate: 0.001, direction: up}
  - {at: 34, for: 1, kind: kill, process: store-0}
  - {at: 42, for: 1, kind: kill, process: analyzer-1}
  - {at: 46, for: 15, kind: host_stall, rack: "tor-3-*", delay_ms: [200, 6000], drop: 0.3}
  - {at: 48, for: 15, kind: loss, switch: spine-1-0, rate: 0.001, direction: down}
  - {at: 54, for: 1, kind: kill, process: store-1}
  - {at: 62, for: 1, kind: kill, process: prober-1}
  - {at: 66, for: 15, kind: loss, switch: tor-0-0, rate: 0.001, direction: up, stage: egress}
  - {at: 74, for: 1, kind: kill, process: store-2}
  - {at: 80, for: 1, kind: kill, process: api-1}
  - {at: 84, for: 15, kind: loss, switch: border-2, rate: 0.001, direction: down}
  - {at: 88, for: 1, kind: kill, process: analyzer-2}
