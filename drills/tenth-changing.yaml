# `tenth`, with a host removed, added or moved every 2 s and a switch every 30 s, while a prober fails too.
name: tenth-changing
seed: 100
duration: 90
fabric: {pods: 20, tors_per_pod: 50, leaves_per_pod: 8, spines_per_plane: 4, borders: 8, hosts_per_tor: 20, spine_chips: 4}
cluster: {probers: 2, analyzers: 3, stores: 3, apis: 2}
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
record: {sample: 31}
topology_churn: {host_every: 2, switch_every: 30}
events:
  - {at: 5.8, for: 15, kind: loss, switch: tor-13-43, rate: 0.001, direction: down, stage: egress}
  - {at: 6.4, for: 15, kind: loss, switch: leaf-19-7, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
  - {at: 7.4, for: 15, kind: loss, switch: tor-15-43, rate: 0.001, direction: down, stage: ingress}
  - {at: 8.3, for: 15, kind: loss, switch: tor-7-36, rate: 0.001, direction: up, stage: ingress}
  - {at: 8.6, for: 15, kind: loss, switch: leaf-16-6, rate: 0.001, direction: up, stage: egress}
  - {at: 8.8, for: 15, kind: loss, switch: tor-16-4, rate: 0.001, direction: up, stage: ingress}
  - {at: 9.0, for: 15, kind: loss, switch: tor-7-7, rate: 0.001, direction: up, stage: ingress}
  - {at: 9.8, for: 15, kind: loss, switch: tor-6-2, rate: 0.001, direction: up, stage: egress}
  - {at: 10.7, for: 15, kind: loss, switch: tor-19-40, rate: 0.001, direction: up, stage: ingress}
  - {at: 11.1, for: 15, kind: loss, switch: tor-6-32, rate: 0.001, direction: down, stage: ingress, eats_mirror: true}
  - {at: 11.2, for: 15, kind: loss, switch: tor-1-48, rate: 0.001, direction: up, stage: ingress}
  - {at: 12.7, for: 15, kind: loss, switch: tor-0-11, rate: 0.001, direction: down, stage: ingress}
  - {at: 13.0, for: 15, kind: loss, switch: tor-9-35, rate: 0.001, direction: up, stage: egress}
  - {at: 13.3, for: 15, kind: loss, switch: leaf-10-1, rate: 0.001, direction: up, stage: ingress}
  - {at: 14, for: 20, kind: host_stall, rack: tor-10-37, delay_ms: [200, 6000], drop: 0.2}
  - {at: 15.0, for: 15, kind: loss, switch: tor-8-17, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
  - {at: 15.9, for: 15, kind: loss, switch: tor-10-39, rate: 0.001, direction: down, stage: ingress}
  - {at: 16.2, for: 15, kind: loss, switch: tor-4-7, rate: 0.001, direction: down, stage: egress}
  - {at: 17.0, for: 15, kind: loss, switch: tor-15-18, rate: 0.001, direction: up, stage: egress}
  - {at: 17, for: 20, kind: host_stall, rack: tor-1-14, delay_ms: [200, 6000], drop: 0.2}
  - {at: 18.5, for: 15, kind: loss, switch: tor-6-28, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
  - {at: 19.0, for: 15, kind: loss, switch: tor-2-7, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
  - {at: 19.9, for: 15, kind: loss, switch: tor-17-37, rate: 0.001, direction: up, stage: egress}
  - {at: 20.7, for: 15, kind: loss, switch: tor-18-17, rate: 0.001, direction: up, stage: ingress}
  - {at: 21, for: 8, kind: kill, process: prober-0}
  - {at: 21.5, for: 15, kind: loss, switch: tor-18-41, rate: 0.001, direction: up, stage: egress}
  - {at: 23.7, for: 15, kind: loss, switch: tor-14-10, rate: 0.001, direction: up, stage: ingress}
  - {at: 26.7, for: 15, kind: loss, switch: tor-16-22, rate: 0.001, direction: down, stage: ingress}
  - {at: 27.5, for: 15, kind: loss, switch: leaf-13-6, rate: 0.001, direction: down, stage: egress}
  - {at: 28.7, for: 15, kind: loss, switch: tor-9-20, rate: 0.001, direction: up, stage: ingress}
  - {at: 29, for: 20, kind: host_stall, rack: tor-1-37, delay_ms: [200, 6000], drop: 0.2}
  - {at: 29.3, for: 15, kind: loss, switch: tor-16-25, rate: 0.001, direction: up, stage: ingress}
  - {at: 29.7, for: 15, kind: loss, switch: tor-6-42, rate: 0.001, direction: up, stage: ingress}
  - {at: 32, for: 20, kind: host_stall, rack: tor-0-7, delay_ms: [200, 6000], drop: 0.2}
  - {at: 32.8, for: 15, kind: loss, switch: tor-16-39, rate: 0.001, direction: down, stage: ingress}
  - {at: 36.4, for: 15, kind: loss, switch: leaf-4-6, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
  - {at: 36.6, for: 15, kind: loss, switch: tor-16-10, rate: 0.001, direction: up, stage: ingress}
  - {at: 36.6, for: 15, kind: loss, switch: tor-5-4, rate: 0.001, direction: down, stage: egress}
  - {at: 41.2, for: 15, kind: loss, switch: tor-10-6, rate: 0.001, direction: down, stage: ingress, eats_mirror: true}
  - {at: 41.2, for: 15, kind: loss, switch: tor-4-25, rate: 0.001, direction: down, stage: ingress}
  - {at: 42.3, for: 15, kind: loss, switch: tor-13-36, rate: 0.001, direction: up, stage: egress}
  - {at: 42.8, for: 15, kind: loss, switch: tor-5-9, rate: 0.001, direction: down, stage: egress}
  - {at: 44.9, for: 15, kind: loss, switch: tor-11-43, rate: 0.001, direction: down, stage: egress}
  - {at: 45, for: 10, kind: kill, process: analyzer-1}
  - {at: 45.3, for: 15, kind: loss, switch: tor-7-19, rate: 0.001, direction: down, stage: egress, eats_mirror: true}
  - {at: 46.8, for: 15, kind: loss, switch: tor-12-33, rate: 0.001, direction: up, stage: egress}
  - {at: 47.6, for: 15, kind: loss, switch: leaf-17-1, rate: 0.001, direction: up, stage: ingress, eats_mirror: true}
  - {at: 49.4, for: 15, kind: loss, switch: tor-8-31, rate: 0.001, direction: down, stage: ingress}
  - {at: 49.6, for: 15, kind: loss, switch: tor-1-3, rate: 0.001, direction: up, stage: egress}
  - {at: 49.7, for: 15, kind: loss, switch: tor-14-43, rate: 0.001, direction: down, stage: ingress}
  - {at: 50.5, for: 15, kind: loss, switch: tor-4-48, rate: 0.001, direction: up, stage: ingress}
  - {at: 52.4, for: 15, kind: loss, switch: tor-8-18, rate: 0.001, direction: up, stage: ingress}
  - {at: 53.1, for: 15, kind: loss, switch: tor-11-14, rate: 0.001, direction: down, stage: egress}
  - {at: 53.4, for: 15, kind: loss, switch: tor-3-14, rate: 0.001, direction: down, stage: ingress}
  - {at: 54.5, for: 15, kind: loss, switch: tor-14-16, rate: 0.001, direction: down, stage: egress}
  - {at: 55.2, for: 15, kind: loss, switch: tor-18-44, rate: 0.001, direction: down, stage: ingress, eats_mirror: true}
  - {at: 57.2, for: 15, kind: loss, switch: tor-2-26, rate: 0.001, direction: down, stage: ingress}
  - {at: 57.4, for: 15, kind: loss, switch: tor-7-44, rate: 0.001, direction: down, stage: ingress}
  - {at: 62, for: 6, kind: kill, process: store-1}
  - {at: 63.6, for: 15, kind: loss, switch: tor-5-38, rate: 0.001, direction: down, stage: ingress}
  - {at: 65.2, for: 15, kind: loss, switch: tor-18-33, rate: 0.001, direction: down, stage: ingress}
  - {at: 65.8, for: 15, kind: loss, switch: tor-14-3, rate: 0.001, direction: up, stage: ingress}
  - {at: 66.4, for: 15, kind: loss, switch: tor-5-48, rate: 0.001, direction: up, stage: egress}
  - {at: 67.2, for: 15, kind: loss, switch: tor-18-31, rate: 0.001, direction: up, stage: ingress}
  - {at: 69.6, for: 15, kind: loss, switch: leaf-11-3, rate: 0.001, direction: up, stage: ingress}
  - {at: 69.6, for: 15, kind: loss, switch: tor-15-7, rate: 0.001, direction: up, stage: ingress}
  - {at: 74.0, for: 15, kind: loss, switch: tor-7-15, rate: 0.001, direction: up, stage: egress}
