# OUT24: Without IP-in-IP, a leaf's black hole for replies pages the sound ToRs below it

- **State:** open
- **Kind:** wrong answer
- **Test:** none yet

**How it shows.** The drill below, on real processes at `91ab07e6`, paged five sound ToRs, each for a `blackhole` on its link with a leaf that is faulty on all its links. At `7ede5a3d` it paged two.
Three of the five end no IP-in-IP and lie below two such leaves; their rates read 38 to 49% for 20%, and one listed only one true probe of three. The other two lie below one such leaf, which itself ends no IP-in-IP.
The queue at `tor-1-2` that drops everything is paged too; at `7ede5a3d` that page listed both causes.

**Cause.** Not traced. No copy shows which leaf such a reply was bound for.

**What was tried.** [TRU16](TRU16.md) mended a quieter case, with one leaf at 5%, and was meant to mend this one too. Since then the two leaves' faults alone paged nobody in four simulated runs of 14 s, so a test will need more of this drill.

    name: leaf-eats4
    seed: 9956
    duration: 48
    fabric: {pods: 4, tors_per_pod: 4, leaves_per_pod: 4, spines_per_plane: 2, borders: 2, hosts_per_tor: [12, 30], spine_chips: 2, erspan: 2}
    noise: {loss: [0.0000002, 0.00002], mirror_loss: 0.01, mirror_delay_ms: [5, 800], mirror_duplicate: 0.001, clock_skew_ms: 200, busy_hosts: 0.01}
    record: {sample: 31}
    events:
      - {at: 0, kind: decap_limit, switch: "tor-[01]-*", per_second: 0}
      - {at: 0, kind: decap_limit, switch: tor-2-1, per_second: 0}
      - {at: 0, kind: decap_limit, switch: leaf-3-0, per_second: 0}
      - {at: 4, for: 18, kind: blackhole, switch: leaf-0-0, peer: tor-0-1, direction: up, rate: 0.2, eats_mirror: true, expect: either}
      - {at: 4, for: 18, kind: loss, switch: leaf-1-0, direction: up, rate: 0.1, burst_ms: 5, eats_mirror: true, expect: either}
      - {at: 4, for: 18, kind: blackhole, switch: leaf-2-0, direction: up, rate: 0.1, eats_mirror: true}
      - {at: 26, for: 18, kind: blackhole, switch: leaf-3-0, direction: up, rate: 0.1, eats_mirror: true, expect: either}
      - {at: 26, for: 18, kind: blackhole, switch: leaf-0-0, direction: up, rate: 0.2, eats_mirror: true, expect: either}
      - {at: 26, for: 18, kind: blackhole, switch: leaf-0-1, direction: up, rate: 0.2, eats_mirror: true, expect: either}
      - {at: 26, for: 18, kind: congestion, switch: tor-1-2, direction: up, rate: 0.1, drop: 1.0, expect: either}
