# Nine cells on four machines. As each fault begins, the machine that owns its cell fails: first for three pods, then
# for three planes of spines. At last both holders of the fourth pod are killed.
name: cell-owners
seed: 40
duration: 100
fabric: {pods: 4, tors_per_pod: 6, leaves_per_pod: 4, spines_per_plane: 3, borders: 3, hosts_per_tor: [12, 40], spine_chips: 4}
cluster: {analyzers: 4}
probing: {cell_size: 1}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
events:
  - {at: 10, for: 6, kind: kill, process: analyzer-1}
  - {at: 10, for: 15, kind: loss, switch: tor-0-4, rate: 0.001, direction: down}
  - {at: 22, for: 6, kind: pause, process: analyzer-2}
  - {at: 22, for: 15, kind: loss, switch: leaf-1-3, rate: 0.001, direction: up}
  - {at: 34, for: 6, kind: cut, process: analyzer-3}
  - {at: 34, for: 15, kind: loss, switch: tor-2-0, rate: 0.001, direction: up, stage: egress}
  - {at: 46, for: 6, kind: kill, process: analyzer-1}
  - {at: 46, for: 15, kind: loss, switch: spine-0-1, rate: 0.001, direction: down}
  - {at: 58, for: 6, kind: pause, process: analyzer-2}
  - {at: 58, for: 15, kind: loss, switch: spine-1-2, rate: 0.001, direction: up}
  - {at: 70, for: 6, kind: cut, process: analyzer-3}
  - {at: 70, for: 15, kind: loss, switch: spine-2-0, rate: 0.001, direction: down}
  - {at: 84, for: 8, kind: kill, process: analyzer-0}
  - {at: 84, for: 8, kind: kill, process: analyzer-3}
  - {at: 84, for: 15, kind: loss, switch: tor-3-1, rate: 0.001, direction: down}
