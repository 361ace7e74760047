# Leaves that lose 40% on their way down, spines that die and one that is switched off, and pods whose ToRs police
# IP-in-IP tightly. No sound neighbour may be named. The quiet fault keeps a leaf above policers under test.
name: beside-loud
seed: 1
duration: 32
fabric: {pods: 20, tors_per_pod: 50, leaves_per_pod: 8, spines_per_plane: 4, borders: 8, hosts_per_tor: [8, 32], spine_chips: 4}
cluster: {probers: 2, analyzers: 3}
classes: [default, storage]
noise: {loss: [0.0000002, 0.00002], mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
record: {sample: 31}
events:
  - {at: 0, kind: decap_limit, switch: "tor-10-*", per_second: 300, burst: 30}
  - {at: 8, kind: decap_limit, switch: "tor-11-*", per_second: 100, burst: 10}
  - {at: 0, kind: decap_limit, switch: "tor-12-*", per_second: 1000, burst: 20}
  - {at: 2, for: 14, kind: loss, switch: leaf-0-1, rate: 0.4, direction: down, stage: egress}
  - {at: 5, for: 14, kind: loss, switch: leaf-1-2, rate: 0.4, direction: down, stage: egress, eats_mirror: true}
  - {at: 8, for: 14, kind: loss, switch: leaf-2-3, rate: 0.4, direction: down, stage: egress}
  - {at: 9, for: 12, kind: switch_down, switch: spine-1-1}
  - {at: 11, for: 14, kind: loss, switch: leaf-12-3, rate: 0.001, direction: down, stage: ingress}
  - {at: 13, kind: switch_off, switch: spine-1-2}
  - {at: 17, for: 14, kind: loss, switch: leaf-3-4, rate: 0.4, direction: down, stage: egress}
  - {at: 19, for: 12, kind: switch_down, switch: spine-6-0}
