# `no-stores` at 1,200 switches: every store is away for two minutes, while faults come and go.
name: tenth-no-stores
seed: 84700001
duration: 230
fabric: {pods: 20, tors_per_pod: 50, leaves_per_pod: 8, spines_per_plane: 4, borders: 8, hosts_per_tor: 20, spine_chips: 4}
cluster: {probers: 2, analyzers: 3, stores: 3, apis: 2}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
record: {sample: 101}
events:
  - {at: 50, for: 30, kind: loss, switch: tor-2-43, rate: 0.001, direction: up}
  - {at: 55, for: 150, kind: loss, switch: tor-6-13, rate: 0.001, direction: up}
  - {at: 65, for: 120, kind: kill, process: store-0}
  - {at: 65, for: 120, kind: kill, process: store-1}
  - {at: 65, for: 120, kind: kill, process: store-2}
  - {at: 80, for: 30, kind: switch_down, switch: tor-6-19}
  - {at: 82, for: 125, kind: loss, switch: tor-0-32, rate: 0.01, direction: down}
  - {at: 83.4, for: 20, kind: loss, switch: tor-2-9, rate: 0.001, direction: up}
  - {at: 86.3, for: 20, kind: loss, switch: tor-8-21, rate: 0.001, direction: down}
  - {at: 93.6, for: 20, kind: loss, switch: tor-5-29, rate: 0.001, direction: down}
  - {at: 100, for: 20, kind: host_stall, rack: tor-16-23, delay_ms: [200, 6000], drop: 0.2}
  - {at: 106.0, for: 20, kind: loss, switch: leaf-0-5, rate: 0.001, direction: down}
  - {at: 113.3, for: 20, kind: loss, switch: tor-9-39, rate: 0.001, direction: down}
  - {at: 113.9, for: 20, kind: loss, switch: tor-15-24, rate: 0.001, direction: down}
  - {at: 114.1, for: 20, kind: loss, switch: leaf-13-5, rate: 0.001, direction: down}
  - {at: 130.3, for: 20, kind: loss, switch: tor-11-4, rate: 0.001, direction: down}
  - {at: 130.3, for: 20, kind: loss, switch: tor-6-29, rate: 0.001, direction: up}
  - {at: 132.2, for: 20, kind: loss, switch: tor-13-27, rate: 0.001, direction: down}
  - {at: 136.1, for: 20, kind: loss, switch: leaf-16-2, rate: 0.001, direction: up}
  - {at: 150.2, for: 20, kind: loss, switch: tor-2-33, rate: 0.001, direction: down}
  - {at: 157.4, for: 20, kind: loss, switch: tor-0-25, rate: 0.001, direction: down}
  - {at: 163.3, for: 20, kind: loss, switch: tor-16-10, rate: 0.001, direction: down}
  - {at: 166.2, for: 20, kind: loss, switch: tor-12-15, rate: 0.001, direction: down}
  - {at: 184.3, for: 15, kind: loss, switch: leaf-5-0, rate: 0.001, direction: up}
  - {at: 186.7, for: 15, kind: loss, switch: tor-12-38, rate: 0.001, direction: up}
  - {at: 187.3, for: 15, kind: loss, switch: tor-2-48, rate: 0.001, direction: up}
  - {at: 189.5, for: 15, kind: loss, switch: tor-6-10, rate: 0.001, direction: down}
  - {at: 196.1, for: 15, kind: loss, switch: tor-17-0, rate: 0.001, direction: up}
