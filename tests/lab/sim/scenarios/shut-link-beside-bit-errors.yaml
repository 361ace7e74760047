name: shut-link-beside-bit-errors
classes: [default, storage]
duration: 11
events:
- {at: 0.0, every_ms: 1.0, kind: rebalance, switch: '*'}
- {at: 1, eats_mirror: true, for: 7, kind: loss, per_bytes: 1500, rate: 0.92, stage: egress, switch: spine-1-0}
- {at: 1.3, for: 10, kind: link_down, peer: spine-0-1, switch: border-3}
- {at: 3, kind: pause, process: prober-1}
fabric:
  borders: 4
  hosts_per_tor: [20, 20]
  leaves_per_pod: 3
  pods: 2
  spine_chips: 2
  spines_per_plane: 3
  tors_per_pod: 2
noise:
  busy_hosts: 0.01
  clock_skew_ms: 2000.0
  loss: [2.0e-07, 2.0e-05]
  mirror_delay_ms: [5.0, 800.0]
  mirror_loss: 0.01
record: {sample: 7}
seed: 84100200
