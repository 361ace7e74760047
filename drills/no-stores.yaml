# Every store is away for 40 s. Faults come and go meanwhile, and each must be one alert, and each probe have one outcome.
name: no-stores
seed: 83600010
duration: 90
fabric: {pods: 3, tors_per_pod: 4, leaves_per_pod: 2, spines_per_plane: 2, borders: 2, hosts_per_tor: 12}
cluster: {probers: 2, analyzers: 2, stores: 3, apis: 2}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], busy_hosts: 0.01}
record: {sample: 7}
events:
  - {at: 10, for: 40, kind: kill, process: store-0}
  - {at: 10, for: 40, kind: kill, process: store-1}
  - {at: 10, for: 40, kind: kill, process: store-2}
  - {at: 18, for: 12, kind: switch_down, switch: tor-0-1}
  - {at: 22, for: 60, kind: loss, switch: tor-1-2, rate: 0.01, direction: down}
  - {at: 30, for: 45, kind: loss, switch: leaf-2-0, rate: 0.001, direction: down}
  - {at: 25, for: 10, kind: host_stall, rack: tor-2-1, delay_ms: [200, 6000], drop: 0.2}
  - {at: 65, for: 15, kind: loss, switch: tor-2-3, rate: 0.001, direction: up}
