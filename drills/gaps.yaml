# Faults that begin while nothing is watching. None may read healthy when the watching starts again.
name: gaps
seed: 1
duration: 106
fabric: {pods: 4, tors_per_pod: 8, leaves_per_pod: 4, spines_per_plane: 2, borders: 2, hosts_per_tor: 20}
cluster: {probers: 2, analyzers: 2, stores: 3, apis: 2}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
probing: {headroom: 1.5}  # so that a fault takes some seconds to find
record: {sample: 7}
events:
  - {at: 10, for: 10, kind: kill, process: all}
  - {at: 10.0, for: 30, kind: loss, switch: tor-0-0, rate: 0.001, direction: down}
  - {at: 10.2, for: 30, kind: loss, switch: tor-1-0, rate: 0.001, direction: down}
  - {at: 10.4, for: 30, kind: loss, switch: tor-2-0, rate: 0.001, direction: up}
  - {at: 10.6, for: 30, kind: loss, switch: tor-3-0, rate: 0.001, direction: up}
  - {at: 10.8, for: 30, kind: loss, switch: tor-0-1, rate: 0.001, direction: down}
  - {at: 11.0, for: 30, kind: loss, switch: tor-1-1, rate: 0.001, direction: down}
  - {at: 11.2, for: 30, kind: loss, switch: leaf-0-1, rate: 0.001, direction: across}
  - {at: 42, for: 11, kind: pause, process: prober-0}
  - {at: 42, for: 11, kind: cut, process: prober-1}
  - {at: 42.0, for: 30, kind: loss, switch: tor-2-1, rate: 0.001, direction: up}
  - {at: 42.2, for: 30, kind: loss, switch: tor-3-1, rate: 0.001, direction: up}
  - {at: 42.4, for: 30, kind: loss, switch: tor-0-2, rate: 0.001, direction: down}
  - {at: 42.6, for: 30, kind: loss, switch: tor-1-2, rate: 0.001, direction: down}
  - {at: 42.8, for: 30, kind: loss, switch: tor-2-2, rate: 0.001, direction: up}
  - {at: 43.0, for: 30, kind: loss, switch: tor-3-2, rate: 0.001, direction: up}
  - {at: 43.2, for: 30, kind: loss, switch: leaf-1-2, rate: 0.001, direction: across}
  - {at: 74, for: 11, kind: pause, process: analyzer-0}
  - {at: 74, for: 11, kind: pause, process: analyzer-1}
  - {at: 74.0, for: 30, kind: loss, switch: tor-0-3, rate: 0.001, direction: up}
  - {at: 74.2, for: 30, kind: loss, switch: tor-1-3, rate: 0.001, direction: down}
  - {at: 74.4, for: 30, kind: loss, switch: tor-2-3, rate: 0.001, direction: down}
  - {at: 74.6, for: 30, kind: loss, switch: tor-3-3, rate: 0.001, direction: down}
  - {at: 74.8, for: 30, kind: loss, switch: tor-0-4, rate: 0.001, direction: up}
  - {at: 75.0, for: 30, kind: loss, switch: tor-1-4, rate: 0.001, direction: down}
  - {at: 75.2, for: 30, kind: loss, switch: leaf-2-3, rate: 0.001, direction: across}
