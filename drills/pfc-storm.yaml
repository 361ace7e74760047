# A server's NIC sends a storm of pause frames, which spreads to its pod's leaves, and from them to the spines and the
# other racks. Only its own port may be named. Stalled servers raise nothing, and loss is still paged meanwhile.
name: pfc-storm
seed: 85400002
duration: 45
fabric: {pods: 2, tors_per_pod: 3, leaves_per_pod: 2, spines_per_plane: 2, borders: 2, hosts_per_tor: [12, 24]}
classes: [default, storage]
lossless: true
noise: {loss: 0.000002, mirror_loss: 0.01, mirror_delay_ms: [5, 800]}
record: {sample: 7}
events:
  - {at: 0, for: 20, kind: host_stall, rack: tor-1-0, share: 0.5, delay_ms: [200, 3000], drop: 0.2}
  - {at: 0, kind: host_stall, host: host-0-1-2, delay_ms: [10, 30]}
  - {at: 3, for: 16, kind: pfc_storm, switch: tor-0-1, peer: host-0-1-5, hold_ms: 10, hops: 2}
  - {at: 6, for: 14, kind: loss, switch: leaf-1-1, rate: 0.002}
  - {at: 24, for: 10, kind: kill, process: prober-1}
  - {at: 26, for: 16, kind: pfc_storm, switch: tor-1-2, peer: host-1-2-7, hold_ms: 30, hops: 2, share: 0.5}
