# Two leaves eat replies above ToRs without IP-in-IP. Once one was known, a sound ToR was paged for its link to the other.
name: two-leaves-eat-replies
seed: 3
duration: 13
fabric: {pods: 4, tors_per_pod: 4, leaves_per_pod: 4, spines_per_plane: 2, borders: 2, hosts_per_tor: [12, 30], spine_chips: 2, erspan: 2}
noise: {loss: [0.0000002, 0.00002], mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
record: {sample: 31}
events:
  - {at: 0, kind: decap_limit, switch: "tor-[01]-*", per_second: 0}
  - {at: 0, kind: decap_limit, switch: tor-2-1, per_second: 0}
  - {at: 0, kind: decap_limit, switch: leaf-3-0, per_second: 0}
  - {at: 3, kind: blackhole, switch: leaf-3-0, direction: up, rate: 0.1, eats_mirror: true, expect: either}
  - {at: 3, kind: blackhole, switch: leaf-0-0, direction: up, rate: 0.2, eats_mirror: true, expect: either}
  - {at: 3, kind: blackhole, switch: leaf-0-1, direction: up, rate: 0.2, eats_mirror: true, expect: either}
