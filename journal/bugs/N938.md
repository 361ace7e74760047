# N938: A sound ToR can be paged if its hosts drop probes in the very moments in which its mirror fails

- **State:** open
- **Kind:** wrong answer
- **Test:** `tests/lab/sim/test_claims.py::test_no_tor_is_paged_whose_hosts_drop_probes_just_while_its_mirror_flickers`
- **Found by:** a sweep of new seeds
- **Known issue:** If a rack's hosts drop probes several times a second, each time just as mirror copies are lost or late, its sound ToR can be paged: in about one simulated run in thirty that does this.

**How it showed.** Of 92 runs of `flickering-mirrors` at 09edf84, seeds 9410032 and 9410067 paged a sound ToR, and 9410005 warned of one. Both pages still come.
Other runs of that campaign call probes that a host failed `network_timeout` (9410018, 9410088), or have a notice without cause (9410074, 9410086).

**Cause.** Not traced, and no fix was tried.
