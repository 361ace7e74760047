# A ToR's policer takes whole runs until its limit is learned. Then the ToR begins to eat large probes to its hosts.
name: policer-first-met
seed: 1
duration: 15.01
fabric:
  pods: 2
  tors_per_pod: 5
  leaves_per_pod: 2
  spines_per_plane: 2
  borders: 2
  hosts_per_tor: [4, 24]
  spine_chips: 2
  mirror_egress: false
cluster: {analyzers: 1}
noise:
  loss: [2.0e-07, 2.0e-06]
  mirror_loss: 0.015
  mirror_delay_ms: [5.0, 800.0]
  mirror_duplicate: 0.001
  clock_skew_ms: 2000.0
  busy_hosts: 0.01
record: {sample: 7}
events:
- {at: 0.0, for: 15.0, kind: rebalance, switch: '*', every_ms: 100.0}
- {at: 0.0, for: 15.0, per_second: 3000.0, burst: 300.0, kind: decap_limit, switch: tor-0-2}
- {at: 0.0, for: 15.0, per_second: 10000.0, burst: 250.0, kind: mirror_limit, switch: tor-1-1}
- {at: 0.0, for: 15.0, per_second: 500.0, burst: 100.0, rack: tor-1-*, kind: host_policer}
- {at: 0.0, for: 15.0, kind: congestion, switch: tor-*, direction: down, rate: 1.2e-05}
- {at: 0.0, for: 15.0, kind: congestion, switch: tor-*, direction: down, rate: 6.9e-05}
- {at: 0.0, for: 15.0, per_second: 0.0, kind: decap_limit, switch: tor-1-1}
- {at: 0.0, for: 5.12, rack: tor-1-4, kind: host_off}
- {at: 0.0, for: 1.79, host: host-0-2-3, kind: host_off}
- {at: 0.0, for: 4.89, kind: switch_off, switch: border-0}
- at: 0.0
  for: 4.31
  rack: tor-0-3
  share: 0.3
  kind: host_stall
  delay_ms: [100.0, 1500.0]
  drop: 0.2
- at: 3.05
  for: 11.95
  rack: tor-0-0
  kind: host_stall
  delay_ms: [0.0, 50.0]
  drop: 0.2
- {at: 3.15, for: 5.42, kind: garbage, per_second: 5000.0}
- {at: 4.0, for: 11.0, kind: loss, switch: tor-0-2, rate: 0.001, direction: down, stage: egress, min_bytes: 1000, eats_mirror: true}
