# WRG2: A bonded ToR that only stops loopbacks is paged for what its partner eats

- **State:** fixed
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_bonded_pairs.py::test_what_a_tor_eats_for_its_hosts_is_not_put_on_a_partner_that_ends_no_ip_in_ip`; `tests/lab/sim/test_piled_up_trouble.py`

**How it showed.** In `bonds:64100000`, a ToR had a black hole towards its hosts, which took the copies too. Its sound partner, which had a shut uplink, was paged.

**Cause.** A probe that neither ToR copied is put on the one on whose way loopbacks vanish. Loopbacks died just after the partner, on the shut link, and the 2.5% that lacked its copy seemed to vanish before it.
The same happens if it ends no IP-in-IP.

**Fix.** A tenth of those that die just after a ToR is taken off (`analyzer/bonds.py`). And those that vanish on a link count only once it has passed another, since a link that was just shut takes them all. That second case was found by reading.

The faulty ToR gets no page either: [WIRE5](WIRE5.md).

**A variation paged sound switches in four runs of six,** and in none since. A leaf's mirror lost 40%, and an analyzer was killed (`tests/lab/sim/test_bonded_pairs.py::test_what_a_tor_eats_is_not_put_on_its_partner_or_a_leaf_when_their_copies_go_missing`).

- Probes that vanished below the leaf were left out, but those of them that lacked its copy were weighed, against the leaf. They are now left out too, while any vanish there.
- In a gap of the sound ToR's mirror, the loopbacks that it refuses seemed to vanish before it. Those no longer count.
