# OUT24: Without IP-in-IP, a leaf's black hole for replies pages the sound ToRs below it

- **State:** partly fixed
- **Kind:** other
- **Test:** `tests/lab/sim/test_cut_seeds.py::test_the_answer_is_right`; expected to fail: `tests/lab/sim/test_on_some_seeds.py::test_a_black_hole_for_replies_is_put_on_the_whole_leaf_though_that_ends_no_ip_in_ip`

**How it shows.** The drill below, on real processes at `91ab07e6`, paged five sound ToRs, each for a `blackhole` on its link with a leaf that is faulty on all its links. At `7ede5a3d` it paged two.
Three of the five end no IP-in-IP and lie below two such leaves; their rates read 38 to 49% for 20%, and one listed only one true probe of three. The other two lie below one such leaf, which itself ends no IP-in-IP.
The queue at `tor-1-2` that drops everything is paged too; at `7ede5a3d` that page listed both causes.

**Cause.** No copy shows which leaf such a reply was bound for, so a count of replies guesses the link. [TRU16](TRU16.md) lets the other ToRs' losses on unknown links speak against the leaf.
By the code, those stop counting once any leaf of the pod is known to eat runs. In the three simulated runs that were read, each false page came after a leaf's alert.

**Fix.** While such a leaf is known, a count names no ToR's link (`inference/counted_links.py`). Both new cases fail without that. The drill's last three black holes, simulated for 21 s:

| runs with a false page | `148eb055` | with TRU16's fix | with this one |
| --- | --- | --- | --- |
| seeds 1 to 14 | 14 | 3 | none of those 3 |
| seeds 15 to 27, unused | not run | 5 | 0 |

As many leaves were paged with it as without, 14 of 39.

**Cost.** A real hole of 60% on one link, beside a known leaf, was paged after 1.5 to 1.8 s in three runs. It now takes 5.5 s in two, and is not paged in 11 s in the third ([N532](N532.md)).

**What is left.** In four more runs of the drill on real processes (seeds 9956 and 9805 to 9807), no ToR was paged for a leaf. In one, a leaf's whole fault was told as two of its links.
The other three paged `tor-1-2`, whose queue drops everything. The drill's own checks allow that page, but the acceptance checks count it as false. So none of the four passes both.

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

**At `9ffa64ad`,** in the scenario `leaf-known-on-one-link`, the leaf without IP-in-IP was first paged for one link on each of seeds 65400000-2, with the whole leaf listed as a cause. Only one page had been widened when its run ended; one had then stood for 11 s.
With that fault alone in one pod, 1 of 19 first pages named a link.

**Since details are [measured](../arms.md).** No link of a switch that ends no IP-in-IP can be shown to be spared, so its alert always lists the whole switch as a cause, and two such links are told as the switch. What is left is vague, and true. The arms now probe its other links: of the test's first four seeds, two ended on the whole leaf, one had no alert, and one stayed on a link or its switch.
